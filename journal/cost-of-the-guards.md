# What the guards of 0.2.0 cost `weather`

The anchor, the hash chain, the roll call, the cluster version and the new rules for wires were timed together, and not one by one. We ran `weather` in the lab on an idle machine of 32 cores,
`499bc41` and `9af69ce` in turn. Every run answered all 599,908 appends and kept every promise.

| ms, unless said | before | after |
|---|---|---|
| p50 | 223, 224, 224 | 222, 223, 225 |
| **p99** | 321, 324, 321 | 316, 326, 325 |
| p99.9 | 384, 391, 381 | 379, 505, 395 |
| The slowest append | 557, 479, 487 | 593, 682, 525 |
| The longest gap | 95, 75, 33 | 75, 341, 77 |
| Subscribers' p99 | 20,928, 21,428, 22,831 | 20,732, 23,984, 23,274 |
| Processor of all replicas, s | 997, 1,103, 1,103 | 999, 1,184, 1,273 |

The p99's ranges overlap. The slowest append is worse in each pair, and one run had a gap of 341 ms whose logs we did not keep. The processor's median is 7% higher, but it rose from pair to pair for both
builds, and the new one always ran second. Three runs cannot tell that from drift.
