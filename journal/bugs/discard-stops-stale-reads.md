# A crowded replica deletes its store, and then answers no stale read

[601](601-replicas-without-room.md) has since shortened both waits to the time of one copy. This is the entry from before.

**How it showed.** In the independent check of `f468917`, world `full-disks` with seed 97469, another program filled three of seven disks under load. One of those replicas refused every stale read for 8.5 s,
until the files were removed. [The promise](../../docs/operations.md#a-disk-is-full-or-failing), D38, is that it goes on serving them. No answer was wrong.
Replays on `f468917` and `d4c6884` had gaps of up to 6.1 and 4.7 s.

**Cause.** Two copies of the peers' state did not fit, so it deleted its store (`replica/src/transfers.rs`). There are then two waits:

1. It has nothing to read until a copy ends. If the other program takes the space that was freed, none does.
2. A store that began empty is not read until it has once been *current* (`is_unplaced` in `replica/src/repair.rs`). In that run the first copy ended after 2.5 s, and two more followed.
   But the disk had too little room to keep up with the load, so the refusals went on for another 6 s.

**Which fix it is the price of.** The refusal is [W5's](w5-lost-disk-answered-too-soon.md). By reading, `4bda1e4` deleted the store too, on fewer conditions, and then answered from the empty one as soon as it was verified,
so it said that existing keys were absent. That was worse. The deletion is the price of the promise's other half, that the replica returns by itself.
[F3](f3-two-old-stores.md) lets more stores go, those that tie. [F5](f5-refused-writes-deleted-the-store.md) and [the fix for a lagger among full disks](lagger-among-full-disks.md) keep the store
if writes are refused or no peer has room, and neither was so here.

**Test.** `a_crowded_replica_that_the_majority_does_not_need_goes_on_answering_stale_reads` is expected to fail. It is a script in the simulator, and shows the first wait: after 30 s the store is still empty, while the other two commit.
No test shows the second wait. In 22 scripts with a steady load only one replica deleted its store, and it was soon current.

**Toward a cure.** None was built.

- The first wait has no full cure while a copy replaces the state as a whole. If the disk holds either state but not both, the replica must stay behind or have neither for a time. Nor can it know who will take the space that it frees.
- Keeping the store unless the majority needs this replica would keep its reads, but it would no longer return by itself.
- The second wait looks curable. A replica that deletes its own store knows the slot that it had applied, and could answer once a copy has passed that slot. That loosens W5's guard, and must hold across a crash, so it needs attacks of its own.
