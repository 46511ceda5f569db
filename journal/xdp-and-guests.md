# Zero-copy AF_XDP and the guest tests

## Guests

The test machines lack VLANs, bonds, IPVS and NIC drivers. An initramfs with every tool and library
must be rebuilt for each binary. Instead the guest mounts the host's root directory read-only over 9p,
and `tframe pipe` runs there with its standard streams on a virtio serial port. The outside checker
treats it as any other process. A boot takes about 5 s.

QEMU 7.2's software RSS stops a queue under bulk traffic, and between two guests it passed nothing.
The first guess was a fault of preferred busy polling. The packet device failed in the same way on
three kernels, so only the test of dedicated queues uses RSS, with one message at a time.

## Dedicated queues

| Option | Verdict |
| --- | --- |
| tframe installs steering rules | They outlive a crash, and their form depends on the driver |
| A list of queues in the configuration | Repeats what the operator has told the NIC |
| The queues that are absent from the RSS table | Chosen: no setting, and a packet on any other queue still reaches the packet socket |

Preferred busy polling is set only there. On a shared queue it would run the host's other traffic on
the engine's core.

## Spare frames

With as many frames as the receive ring has entries, a paused process leaves a zero-copy queue
without buffers. A socket now has frames for its ring, the driver's ring and 256 more.

## Zero-copy transmission on virtio

In 4 of 70 boots at 571d58f nothing was sent. `virtnet_xsk_pool_enable` maps a static `xsk_hdr` for
DMA, and a patch on the kernel's list replaces it because static data is not in the linear map. In a
module the device then reads an arbitrary page as each packet's header, which fits a failure that
depends on the boot. That cause is inferred from the source, and the 70 boots were not repeated. On
this driver the device now sends through the packet socket.

## The transmit path for veth

`auto` sent single segments through `AF_XDP` on veth only: 365,000 calls/s against 213,000 to 243,000.
No NIC got that path, so it was removed.

## A panic while the drivers load

A 6.12 guest once panicked in `get_random_u32` during the `modprobe` that ends its boot, before any tframe program ran. The faulting address is inside a five-byte
no-op, just after `virtio_rng` had loaded. So the likely cause is that the kernel patched that branch while the other emulated CPU ran it. The harness already repeats a boot
that the emulator loses, and that now includes this step. A panic at any later time still fails the test.
