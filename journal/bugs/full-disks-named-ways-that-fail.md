# Disks without a free byte named ways out that could not work

**How it showed.** By reading the fix of [L4](l4-low-disk-trimmed-the-log.md), and then on processes. An append's `DISK_FULL` said that reads and deletes still worked, and
advised deleting keys or lowering `retained_bytes`. With no free byte on a majority none of that was true, since a delete needs a vote, and a trim needs a copy and a manifest.

**Fix.** While too few disks have room to vote, an append gets the message that a linearizable read already got: remove other programs' files, or enlarge the disks. Room is counted
after the copy that a trim needs, so wherever the error still names `retained_bytes`, a majority can trim.

**Not chosen.** A file of ballast would let a trim start on a full disk. It would take a segment's space from every disk for good, and the program that filled the disk would take it too.

**Tests.** `disks_without_a_free_byte_name_only_the_way_out_that_works_there`. `a_lower_retention_frees_disks_that_have_just_enough_room_to_name_it` checks the other side, and passed before too.

**Cost.** None.
