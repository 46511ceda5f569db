# Where the main job's time goes

The main job is 800 hosts at 80% of 25 Gb/s, each with 2 million short messages a second. That takes 6,400 cores and 800 such links, which were not
available. So it is measured in parts: all hosts at the full rate in virtual time, and one host at the full rate in wall-clock time on [the rig](rig.md).
The load is open-loop, so a run lasts as long as its schedule, and what can be late is each message and the final backlog.

## At 2061f5c

| | 800 hosts, simulated, four cores each | One host, wall-clock, eight cores |
|---|---|---|
| Command | `sim --hosts 800 --duration-ms 350 --warmup-ms 250 --seed 7331`, one run | `bench --peers 799 --attach vhost --cores 8 --duration-ms 6000`, three runs on AMD Zen 3 |
| Messages | 560,608,712; none refused or failed | 24 million a run; 80 refused in one |
| **Short p99; its limit** | **35.6 µs; 12.0** | **155, 182 and 245 µs; 37 to 56** |
| How the limit is counted | The same short messages with no protocol, CPU cost or long message | The p99 at 1% load in the same run, which the virtual machine's timer interrupts set |
| Short p50 | 18.6 µs | 36, 36 and 46 µs; the wire takes 10.8 |
| Short p99 of half of the hosts; 90%; the last | 35.1; 37.9; 78.3 µs | One host |
| Traffic: half of the hosts had finished; 90%; the last | 355.2; 364.5; 392.7 ms. The long tail is 28 ms | |
| Its limit | 351.4 ms: the schedule, and 4 MiB alone on a link | |
| Computing | 3.06 of 4 cores; the busiest core 91% | Input 52-54%, output 27-29%, submission 10%, application 7%, idle 2.5% |
| Least computing | About 0.9 cores: the device, copies and checksums | The same |
| Sending; disk | The links are 80% busy; none | The same |
| A typical short message waits for | NIC 1.3 µs, downlink 1.0, sender's core 1.0, receiver's core 0.7, uplink and spine 0.3 | Host 12 to 19 µs, link queues 10 to 13, peers and rig 3 |
| The slowest 1% wait for | Each stage's p99: sender's core 12.4 µs, downlink 9.5, receiver's core 7.8, uplink 7.7, spine 7.8, NIC 5.2 | Near the p99: receive ring and input 70 to 126 µs, late submission 16 to 36, output 14 to 26, link queues 26 to 32, peers and rig 18 to 27 |
| Why the last were last | Shortest-first order: a message of 2 to 4 MiB takes 12.6 ms at the median and 67 at the p99. The worst receiver's p99 is not attributed | A queue at one core. Input phases of over 20 µs fill 11 to 19% of the time, and timer interrupts 1.4 to 2% |

A busy share on the rig is no measure of spare capacity, because a core with time to spare runs smaller batches. Six cores saturate.

So the hosts are busy, and each must be given less to do: no forwarding between engines, fewer instructions, and shorter passes. The links' queues come second.

## Questions for many machines

One machine cannot show whether 800 separate kernels connect from cold and carry `lanmark`, up to which rate, and why the last of them are last.
