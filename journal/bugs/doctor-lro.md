# `doctor` turned LRO off, and read it from the wrong interface

**Found by** a model-run trial in QEMU guests. With `device = "xdp"`, `doctor` left vmxnet3's LRO off. It also warned of LRO on a bond whose members have none.

**Cause.** Attaching an XDP program turns LRO off, and nothing turns it on again. The check read the flag of the interface that has the address.

**Fix.** After its XDP checks, `doctor` restores the offloads that have changed. It reads LRO from the lowest interfaces, and its fix names the one that has it.

**Cost.** None. A killed `doctor`, like any XDP endpoint, still leaves LRO off.

**Test.** `test_doctor_restores_lro_after_its_xdp_check` and `test_upper_interface[bond_failover]` in `checker/tests/test_guests.py`.
