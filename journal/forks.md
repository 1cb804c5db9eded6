# Finding a fork, and deciding who stops

**The problem.** A replica that was told two different decisions for one slot kept the first and said nothing. So a bug, a flipped
bit in memory or a forged message could give two replicas different logs, and both would go on serving. We found this by reading
the code. No test has shown a fork without a forged message or a swapped data folder.

**Finding it.** The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Only assert that a slot is decided once | It needs one replica to see both values. A replica that applied a wrong slot usually never hears of that slot again. |
| Hash the whole key-value state now and then, as etcd's corruption check does | It would also catch a bug in the state machine. But it reads all live keys, up to 10 GB, and so can run only rarely. |
| A hash chain over the slots | Cheap, but each peer reports on a different slot, and two chains at different slots cannot be compared. A replica could not tell whether those who differ from it agree with each other. |
| **A sum of one hash for each slot, sent in every heartbeat** | Chosen. |

    checksum(n) = checksum(n - 1) + xxh3(n, the decided value, every byte of its batches)   modulo 2^64

Once two logs have differed in a slot, and agree afterwards, the difference of their sums is constant. So peers that report the same
difference from us agree with each other, whichever slot each one reports on. The cost is one pass of xxh3 over each batch. We did not measure it.

**Who stops.** Two replicas that differ cannot tell which of them is wrong.

| option | verdict |
|---|---|
| Panic on any contradiction | One faulty replica, or one forged message, would stop all seven. |
| Only raise an alert | The forked replica would keep serving a false log, and a peer that is behind could copy its state. |
| **Ignore a peer that differs, and stop only when a majority agrees against us** | Chosen. A minority can never stop a replica, and a forked replica stops as soon as it hears a majority. |

A message that contradicts what we hold is therefore refused and counted. The assertion that a slot is decided only once is still there in release
builds, but behind that check, so only our own code can trip it. A forked replica waits until its peers have noticed too, because it is they
who keep the alert raised. It then marks its data folder and exits with code 65. Without the mark, systemd would restart it, and it
would serve stale reads of its false log until it next heard a majority.

**What went wrong.** Ignoring a forked peer from the first comparison on was not enough. Its very first heartbeat, which comes before any
comparison, said which batches it had applied. Replicas take a peer's word for that, and then vote for those batches without holding them. So the healthy
majority could decide a slot that named batches which nobody had, and stall. Such a claim now counts only from a peer that is
ahead and has had the chance to show its checksum (`a_forked_replica_cannot_stall_the_others_by_claiming_batches_that_they_will_never_get`).
The store's catch-up also had to learn not to pick a diverged peer as its source.

**Later.** All this missed a disk from a copy of the cluster. [A handshake](copies-of-a-cluster.md) now comes first, and peers say there whom they agree with.

**Not covered.** The checksum is of the commands, and not of the state computed from them. [The guarantees](../docs/guarantees.md#there-is-one-order) list the other limits.
