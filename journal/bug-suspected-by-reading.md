# Suspected by reading, and not shown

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
