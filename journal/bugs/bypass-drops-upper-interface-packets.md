# No framing through a MACVLAN or a bridge with its own MAC address

- **Found by** a model-run test of interface changes. aa69945 has it too.
- **Symptom.** All of about 765 messages used kernel TCP, and none failed. Either the bound address was on `lo` behind a MACVLAN, or it moved to such an upper interface after the bind.
- **Cause.** The tcx bypass on the lower interface drops frames for another MAC address before the upper one receives them, and the device's filter accepts only `PACKET_HOST`.
- **Fix.** The bypass passes every other packet type. A trial build of that framed all messages in the three layouts, in one IPv4 run each.
- **Cost.** In these layouts the input chain sees a copy of each framed packet, as it does without `CAP_BPF`.
- **Test.** `test_framing_continues_on_a_bridge_with_its_own_hardware_address` in `checker/tests/test_address_removal.py`.
