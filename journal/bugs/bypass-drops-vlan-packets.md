# No framing to an address behind a VLAN

- **Found by** a model-run test of [the fix for MACVLANs and bridges](bypass-drops-upper-interface-packets.md), on Linux 6.12. aa69945 has it too.
- **Symptom.** With `CAP_BPF`, every message used kernel TCP if the bound address was on `lo` behind a VLAN interface, or moved to one after the bind. None failed.
- **Cause.** The tcx bypass of the lower interface runs before the VLAN's interface receives the frame, and dropped it. The device's filter accepts only the untagged copy.
- **Fix.** The bypass passes a frame with a VLAN ID.
- **Cost.** Two more instructions for each untagged packet.
- **Test.** `test_loopback_address_behind_a_vlan`, in `checker/run guests --full`. Without the fix, all its 2,426 messages used kernel TCP.
