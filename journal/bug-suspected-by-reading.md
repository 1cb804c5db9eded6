# Suspected by reading, and not shown (open)

An earlier one, that a small disk's [votes use up its last room](bug-f8-a-small-disk-that-is-needed.md#votes-use-up-the-last-room), now has a test.

## A running transfer whose sources change their history

A catch-up compares histories [when it resumes, and for the entries of an exact round](bug-half-a-catch-up-from-a-copy.md). It does not compare one page or round of rows with the next, the entries of a round that is not exact, or its tail.
Nor does a backfill compare its entries. So if a transfer's sources are first a copy of the cluster and then the original, while the receiver keeps running, its store may hold parts of both under the original's checkpoint.
A copy's disk serves only once it is verified, so that takes a running copy whose replicas answer at the members' addresses. Whether the handshakes then let both serve the same process was not tried.

The cure would be for each request to name the history that the receiver has so far, and each page of rows its own, and for a source to refuse one that it knows to differ.

## No discard while every peer is full

A voter [keeps its store while no peer has room](bug-lagger-among-full-disks.md). Take five replicas: one is dead, two are ahead, and two lag with old states that are in the way of a copy. The WALs can be freed only once a third store advances.
If batches and votes take the last quarter of a unit on three of the four disks before the fourth has failed two copies, that one no longer discards its store. Unless the dead replica's last report shows room, nothing commits until a disk is enlarged.
It was not played. The cure would be to count a peer as full only if other programs' files have made it so.

## Seen once, and not traced

- Seed 83008039, of small disks, stuck. It may be [the undecided slots](bug-undecided-slots-fill-every-wal.md).
- One of about 570 long seeds had a catch-up unfinished after 30 s.
- In the simulator, appends went unanswered while the end of a chain kept jumping to round trips of 6 s.

## Smaller ones

- The marking of old requests is never tried again if a full disk made the first start skip it.
- Two crowded replicas can each count on the other to keep their log, and a dead peer's last report still counts as room.
- A follower's certificates, and any that are copied in while a process runs, are not synced. After a power loss they may have to be copied again.
