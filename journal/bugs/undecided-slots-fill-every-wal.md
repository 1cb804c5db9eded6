# Undecided slots fill every WAL, and no store can then apply them

**How it showed.** Seeds 83008036 and 83008039 stuck under load, each with seven small disks and a bare majority that was linked as a chain or a star. In the first, all four stores stood some slots behind,
and each WAL had left at most a few kilobytes. In the second, two stores were behind, beside full WALs that left no room for a copy, and the three that were current are no majority of seven.
How those two WALs filled was not traced, so that seed may have another cause.

**Cause.** It is what is left of [F1](f1-wal-crowds-out-every-store.md). The WAL leaves the store room only for the slots that are decided. Credit covers the appends in the others, but barriers and votes need no credit, and take that
same room. If they fill the WAL before the slot with an append is decided, no store can pay for it, and only a store that has moved on frees a WAL.

**Its sibling.** In seed 71008681 two of five disks were lost, so every decision needed a disk a quarter of the others' size. It had taken batches down to its last half unit, and its votes in some fifty open slots used the rest.

**Fix.** Nothing tied the open slots, or the barriers in a lane, to the disks: there could be 1,024 and 2,048. Each may now take a quarter of a unit, which is what the marks leave over (`space/open.rs`). The unit is the majority's, or that of the smallest
voter's file system if that is less. Only the beginning of a slot is held back, so every slot that is open still gets its votes, and a lagger counts from its furthest peer.

The bound on slots uncovered a fault of [the last resort](../unequal-disks.md#the-last-resort). It came after 6 s without room, but any small batch that fitted began that wait again, while the large one that the next slot needed was still refused.
The wait now lasts until a slot is applied. And where a quarter of a unit is less than four slots take, as on the simulator's disks with seven voters (seed 83008077), the last resort leaves that much for votes.

**Tests.** `equal_disks_go_on_after_undecided_slots_have_filled_their_wals`, `a_small_disk_gives_an_emptied_replica_its_vote_back_however_many_slots_are_open` and `only_small_file_systems_or_a_crowded_majority_shorten_the_pipeline`.
`a_small_disk_gives_an_emptied_replica_its_vote_back_whatever_the_large_ones_have_admitted` fails with the bound and without the longer wait. The simulator's operator no longer enlarges any disk.

**Cost.** By arithmetic, seven voters keep all 1,024 slots on disks of 300 MB, and about 890 on the least that we advise. Where other programs leave a majority 16 MB each, they have 55. A report of room is a few bytes longer.

**What it rests on.** A slot's size is an estimate, for a hedge and one round. The number of rounds has no bound, though more than a few are rare.

**What failed.** Rules at the full replica alone: taking no batch that a majority has kept, and voting only in the first two open slots. A small batch of a later slot holds the oldest segment, so deciding the first slots freed nothing.

**Attacked.** No stall came of the bound. Small disks seldom meet the other faults, so one build held every seed to the least bound, two slots and two barriers. 820 fresh seeds passed: 60 of them long, 60 with bad strategies and 100 with a twin.
The first 600 alone had 683 wipes and 577 requests for other members. Of 2,000 fresh seeds of small disks at `e5b60d3` (91008000 and 91018000 on), one stuck, [for another reason](backfill-from-far-behind.md).
No slot was driven through many rounds on a full disk, so the estimate of its size is untested there.

The room that the last resort leaves for votes now has a test, `the_last_resort_leaves_room_to_vote_in_the_open_slots_and_to_name_the_emptied_disk`. Without the fix it finds room for one slot where four are needed.
It checks the marks, and no stall: scripts with three to seven voters and one small disk gave the vote back with or without the fix. `reads_beside_stalled_stores_fill_no_wal_and_are_answered_afterwards` covers the bound on barriers.

**Attacked** once more, for that room alone, and nothing broke. In 48 scripts, five or seven voters were down to a bare majority that needed one disk of 64 to 512 KiB. Values of 0.5 to 60 kB were offered, with and without reads, and then a replica
returned empty. It had its vote within 6 s in all, and in the same second with the fix as without. Seeds 83008060 to 83008089 now pass either way too. So the fix did no harm there, and still no test shows the stall that it cures.
By reading, a last resort that must also keep room for a replay leaves votes only an eighth of a unit, and not that least room.
