# Concurrent tests stalled a daemon's restart for 7 s

**Found by** model-run repetitions of the checker on a loaded machine. A rolling restart of DPDK daemons gave `unknown` outcomes in 1 of 36 runs, while threads waited for the kernel's RTNL lock, which all namespaces share. The restart then outlasted the sends' timeout of 5 s.

**Cause.** The kernel holds that lock for an RCU grace period whenever it attaches or releases a tcx program. Stack samples showed the holder in `synchronize_rcu` under `tcx_link_attach` and `tcx_link_release`. While 40 embedded endpoints started, a request waited 1.10 s for the lock, and 1.04 s while they exited. Without `CAP_BPF` it waited 35 and 3 ms. Tests started and killed dozens of endpoints at once.

**Fix.** The checker starts and kills at most eight at a time. Opening and closing a device must take the lock, and no process can shorten the kernel's hold.

In stack samples every 150 ms of a whole checker run, no daemon worker or TAP thread waited for the lock, and an engine's own thread did only while it closed its device.

**Tests.** The two in `checker/tests/test_cluster.py` fail without the limits on starts and on kills. None forces the stall, because holding the lock would stop every other test on the machine.
