# A follower's folder from a copy of the cluster

**The problem.** A follower knew its cluster only by its ID, which [a staging copy](copies-of-a-cluster.md) shares. One that had followed the copy, and was then
pointed at the original, answered linearizable reads with the copy's values. Our first answer compared its latest 64 entries with the source's at each start.
We wrote six tests on real processes for what a sample misses, and all six failed:

| case | what happened |
|---|---|
| Both histories end in the same 200 entries | A linearizable read gave the copy's value. |
| The follower has a snapshot and no log | The same. |
| The source is swapped while the follower runs | The same. |
| The source is a follower of some prefixes | The same. |
| The follower with the copy's folder is cut off, and feeds a new one | The new one took the copy's entries. |
| One of two sources is the copy | The follower of the original stopped. |

**Naming the history.** The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| A running hash in every entry | Exact, at 8 bytes an entry. But a source that keeps only some prefixes has no entry at most positions, so it could check nothing there. Nor could one that has trimmed. |
| The runs that have written, as replicas compare them | Small, but a copy can decide its open slots in its own way with no run of its own. A follower that stands in those slots would pass. |
| The checksum after every slot | Exact, but at 250 slots a second a bounded table reaches back only minutes. An honest follower that was away for longer would need a snapshot. |
| **The checksum after each slot that a copy could have decided otherwise** | Chosen. It is exact, and in the default mode the table grows only when a first proposer is passed over. |

A slot in an era with a first proposer decides either that proposer's opening or the handover. The proposer is one process, which lives in only one of the two clusters and
opens each slot with one value. So two logs that are the same so far can part only where one of them decides a handover or a symmetric slot. Each such slot begins an **epoch**, named by
the log's checksum. Two logs with the same epoch at a position are then the same up to it. This is Raft's log matching property, with a hash in place of the term, since two copies would reach the same terms.

The epochs are rows of the state machine, so checkpoints, state copies and backups carry them with no new code. In the symmetric mode every slot with entries begins one.
The table keeps 87,500, which is 350 s at 250 slots a second. A follower that is further back takes a snapshot, which needs no proof because it keeps nothing.

**Who checks.** We first meant the source to check at each resume. Instead every response and every barrier names its epochs from the follower's position on, and the follower checks.
No path then has to remember to ask, and a barrier cannot be passed by reaching its position in another history. It costs one epoch in each response, about 16 bytes.

**Who stops.** A difference does not show which side is the copy. Stopping at the first would let one wrong source stop every follower below it.
So a follower shuns that source for a minute, and stops only when it has no other. The router does not say which source answered a barrier, so after one that differs the follower asks each.

**How we know that it is exact.** In every seed with a twin, the simulator finds the first entry in which the two logs differ, and checks that no later position has the same epoch in both.
With epochs begun only in slots that hold a run's first batch, which is close to the second option, that check failed in 5 of 200 seeds. With none begun at handovers it still passed 200,
because a restarted copy soon reaches a symmetric slot. So a unit test holds that rule.

**Not covered.** Sessions and plain subscribers still know only the cluster's ID and a position. Guarding them would take the same check in three client libraries, and a longer token for
every caller that stores a position. [The followers' page](../docs/followers.md#cloned-clusters) has the other limits.
