# A lagger that hears only laggers stalls a star or a chain

**How it showed.** In two of 260 long seeds, four of seven were linked only as a star or a chain, and one that was far behind heard only a neighbour that was as far behind. While
that neighbour's copy stood still, the star committed nothing for 50 s, and the chain only after gaps of 1, 3, 7 and 27 s. In the player, where the copies do move, appends waited for up to 11 s.

**Cause.** Traced in the star. A replica votes across missing batches once a peer says that it has applied them, but a status tells only what its sender has applied. So the far
replica took itself for current. It proposed in slots that were long decided, asked for batches that nobody had kept, and gave no vote in the slot that the others needed.
That lasts until its neighbour has copied the state.

A second cause showed once that was cured. A question was passed on only to the voters that its asker had not heard. A replica that keeps up then asks for itself, but one that lags knows nothing of the slot. So in a chain, once the
third replica had answered, nothing reached the fourth any more.

**Fix.**

- A replica that lags passes on the furthest slot and cut that a peer has applied, and how far that peer's store is synced. Others pass that *hearsay* further, and vote across those batches. They take it only if it goes beyond all that
  they hear themselves, and never about a replica that they hear, or know to be removed or of another history. It lapses like a status. Nobody waits for a peer or copies one because of it, but a replica no longer calls itself current.
- If the first lagger must copy, those behind it can apply nothing meanwhile. So they put their slots on [shelves](bug-m3-copying-voter.md), keep to the bound on batches in memory, and [give credit](bug-m2-copying-replica-gave-no-credit.md) as a copying replica does.
- A lagger passes a question to all its peers, at once if it is news, and hands each new vote back to the asker. It also passes on the votes of disks that its old list of members does not name.

**Tests.** `a_chain_commits_although_its_second_replica_never_ends_its_copy`, `a_star_commits_although_its_centre_is_still_fetching_old_slots`, and `agreement/tests/hearsay.rs`. The long seeds draw stars and chains again.
In the player, with 25 MB to make up over links of 4 Mbit/s, these are the longest waits at the one current replica. The first includes the restart.

| who lags, and how they are linked | before | in the first 6 s | later |
|---|---|---|---|
| a chain of three that copy | until the faults ended | 5.9 s | 3.9 s |
| the same, with slots that can still be fetched | | 7.5 s | 5.5 s |
| a star whose centre and two leaves copy | until the faults ended | 3.3 s | 3.0 s |
| the last two of a chain | | 6.9 s | 2.4 s |
| three of a chain whose second is current | | 5.9 s | 3.9 s |
| a triangle that hangs from the current one | | 4.9 s | 2.8 s |
| a chain in which nobody lags | | 7.6 s | 2.4 s |

**Cost.** A new message, in wire version 9, which a replica sends ten times a second only while it lags. A replica behind one that copies now takes every new batch, so its WAL [grows as that one's does](bug-copying-voter-outgrows-the-bound.md).
A lagger that is misled about the log could mislead all the others, which [has been narrowed](bug-hearsay-spread-a-false-log.md).

**What failed.** The hearsay was first a field of every report. That one byte moved the history of `thin_neighbours_that_hold_a_batch_do_not_delay_its_fetch` from 2.24 to 3.13 s, where its limit is 3. With none of the new rules in force,
twelve seeds of that attack took from 2.10 to 3.13 s, so [any change can make it fail](bug-restart-beside-thin-replicas.md).

Two tests of the seeds failed on one version of this fix, and both were traced on that version. Seed 1606 showed [an older bug](bug-vote-asked-for-without-end.md). `shelves_keep_every_promise` kept every promise, but read 40 shelves back
where it wants 100. That was [luck, and the test's fault](relaxed-tests.md#the-count-of-shelves).

[Two things are left](bug-chains-are-slow.md), and the first test of this bug now stands for one of them.

**Attacked.** One replica was fed hearsay as a copy's disk or a removed member would cause it, and [believed it](bug-hearsay-spread-a-false-log.md). By reading, hearsay retires nothing: it only moves slots into the WAL.
A question that came round 100 times was passed on once in each retry delay. At `e5b60d3` we swept three times 1,000 fresh seeds, each with 500 long ones and 300 twins: from 91006300 as they are, from 91016300 as chains and from 91026300 as stars.
One star failed, for [a bug in the copy](bug-copy-passes-over-its-only-source.md). With these fixes, 200 seeds from 91036950 passed with `--copied-files`, and 99 of 100 with small disks from 91048000. [The other](bug-suspected-by-reading.md#seen-once-and-not-traced) has one replica, and fails without them too. No seed has a lagger that is misled.
