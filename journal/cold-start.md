# Firewall entries at a cold start

`tframe sim --hosts 1000 --cold` filled all 64,000 entries, although its pairs need 59,904. When both
endpoints of a pair dial at once, the losing connection keeps an entry for 10 s.

| Option | Verdict |
| --- | --- |
| The higher address always waits | Rejected on paper: it delays every first message of a client whose server never dials |
| One side waits 20 ms, but only while it has eight or more dials in progress | Chosen. A hash of both addresses selects the side, so no endpoint waits for all its peers |

With `--duration-ms 5`, the peak is 57,279 entries and no message fails (simulated).

The wait now lasts until fewer than eight dials are in progress, for 20 to 500 ms, and a connected dial keeps its slot until it
ends or for 200 ms. The same run peaks at 57,043 entries (simulated).
