# The baseline commit

Speed work is measured against `9fbb5549aefec6d23cc1a6aefcad4b8cb3b89cf8`, tagged `baseline`. It is
the first commit at which `tframe demo`, `tframe bench` and `tframe rate` ran on the real data path.

At that commit, `tframe bench --hosts 4 --link-gbps 1 --load 0.8` gave these short p99 values in
three alternating runs of 10 s (wall-clock):

| Transport | Runs |
| --- | --- |
| `framed` | 305, 293 and 469 µs |
| `tcp-tuned` | 7.6, 7.7 and 7.8 ms |
| `tcp` | 129, 131 and 135 ms |
