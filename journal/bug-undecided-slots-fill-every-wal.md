# Undecided slots fill every WAL, and no store can then apply them (open)

**How it showed.** Seeds 83008036 and 83008039 stuck under load, each with seven small disks and a bare majority that was linked as a chain or a star. In the first, all four stores stood some slots behind,
and each WAL had left at most a few kilobytes. In the second, two stores were behind, beside full WALs that left no room for a copy, and the three that were current are no majority of seven.
How those two WALs filled was not traced, so that seed may have another cause.

**Cause.** It is what is left of [F1](bug-f1-wal-crowds-out-every-store.md). The WAL leaves the store room only for the slots that are decided. Credit covers the appends in the others, but barriers and votes need no credit, and take that
same room. If they fill the WAL before the slot with an append is decided, no store can pay for it, and only a store that has moved on frees a WAL.

**Test.** `equal_disks_go_on_after_undecided_slots_have_filled_their_wals`, expected to fail. Three WALs stall for 6 s under linearizable reads, on disks of 128 KiB. It takes about 250 bytes for each open slot, and at most 1,024 are open.
Beyond that only the barriers' batches grow, so a disk of real size must be nearly full already.

**Towards a cure.** None was tried. The WAL could also leave room for the undecided batches that it holds. But then it may refuse a batch or a vote that the first open slot needs, and nothing would be decided. So that room must
be closed to later slots and open to the earliest, which [a small disk's votes](bug-f8-a-small-disk-that-is-needed.md#votes-use-up-the-last-room) need too. Or barriers could take credit.
