# Two old stores wait for each other if the one that must go first retains most

[601](601-replicas-without-room.md) has since cured the tie. This is the entry from before.

**How it showed.** In the scripts of [F3](f3-two-old-stores.md), with one file system made larger and all of them too small for `retained_bytes`. With three replicas, all up, it took only 4% more on the emptied one, and nothing committed.

**Cause.** [The replica that retains most](discard-lost-the-longest-log.md) keeps its store until a whole retention has been written. But the other old store may go only after it, and while both stay nothing is written.

**Fixed for a lost disk.** A replica that has lost its vote sends no reports of room, so nobody counts on its log. It now discards its store if a live voter holds every entry that it does, whatever that voter's rank or retention.
The entries then last as long as if it had stayed down. What it holds is counted from its first segment, and no longer from the position that a backfill has yet to reach.
`an_emptied_replica_gives_up_an_old_copy_although_it_retains_most` failed before.

**Cost.** A replica that has lost only its WAL may hand a long log over to a peer that will trim it sooner.

**Why it is open.** Two that both vote still wait: `a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most` is expected to fail. It has five replicas with one down, and other programs on the four disks.
Deletes go on once three of those are freed, or the fifth replica returns. If the store that goes first is the longer one, retained entries are lost, which is worse.
Where both stand at one slot, a rank that went by retention before the member's ID would let the other go. That was not built: the consensus does not know of retentions, and it cures only a tie.

**Tried.** Letting a voter go if a peer holds all of its log now, as a lost disk may. The test still fails, and rightly: the longer store has positions 11 to 48, the other 23 to 48, and the current ones begin at 99. So only the shorter may go.
That needs the rank by retention, which is unsafe by reading. The two must rank each other alike, but a retention can change at a restart, reports of it last for 4 s, and an earlier build ranks by ID. Both could then go on each other's word,
and leave acknowledged entries on a minority.

**Attacked.** By reading only, and no loss was found. The peer must hold every entry at that moment, a voter must be ahead, and nobody counts on a disk without a vote. A peer that has a hole before our last entry does not count.
The cost is not among the known issues, because it breaks no promise: such a disk is already [one of the minority that may be lost](../../docs/guarantees.md#disks), and every entry lasts as long as if it had been emptied.
It also falls on a crowded replica that has lost its vote in another way, such as a move by copying.
