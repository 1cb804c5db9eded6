# Release 0.4.0 against etcd

**The questions.** The README's comparison was two releases old, and etcd had never finished `weather` in the lab. Why not, and how do the two compare now?

## Why `weather` never finished

It was our time limit of 240 s, and no fault of the lab's. Every wait of a run is bounded, but a cluster that has collapsed uses them all: 10 s of warm-up, 120 of load, 20 for the last calls, 20 for the subscribers
and 180 for the replicas to settle. With a limit of 400 s, each of seven runs ended with a report, in about 340 s. The lab was not changed.

**etcd answers next to nothing there,** and that first looked like a broken harness. The history of one run shows 10,282 puts answered, all of them due in the warm-up, with waits that grow until they pass the clients' 20 s.
The cause is loss, and not the faults. etcd's leader sends each follower the log over one TCP connection. With 0.1% loss and a round trip of 100 ms, Cubic carries about 0.6 MB/s
([the model and the kernel agree](tcp-model.md) on such rates), and the load is 5 MB/s. BBR would do better, and the lab has no model of it. So that row says more about TCP than about Raft.
To compare the protocols under `weather`'s faults, we added a run at 200 writes a second, which TCP can carry.

## etcd across regions

etcd 3.7.4 with the lab of `ac593acf`, on a virtual machine with 32 AMD EPYC cores and data on tmpfs. Three scenarios ran at once, each pinned to 10 or 11 cores. Default timeouts and those of etcd's tuning guide
took turns, three times each. Each cell has the p99 of a put in ms, or the share that was unanswered after 20 s if that was over 1%.

    quorumline-lab run SCENARIO --system etcd --etcd-timeouts default|wide-area --disks /dev/shm

| scenario | default timeouts | wide-area timeouts |
|---|---|---|
| `steady`, 30 s | 367, 361, 367 | 372, 363, 414 |
| `pause` | 10,014; 6,529; 4,731 | 11,331; 6,457; 16,924 |
| `three-down` | 62%, 28%, 10% | 17%; 15,542; 33% |
| `weather --load 0.04` | 3,150; 2,854; 5,293 | 4,074; 9,425; 4,212 |
| `weather` | 99.9%, 100%, 99.9% | 99.9%, 100%, 99.8% |
| Core-seconds that the host withheld from the round | 58, 163, 45 | 74, 28, 439 |

etcd kept every promise that the lab checks. Its longest gaps without an answer were 1.4 to 2.0 s in `pause` with default timeouts, so most of its p99 there is the backlog after the election.
These runs are worse than [its best of 0.2.0's time](figures-of-0.2.0.md), 3,904 in `pause` and 7,293 in `three-down`. We did not trace why. The pinning, which leaves a member about one core for its backlog, may be part of it.
