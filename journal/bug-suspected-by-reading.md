# Suspected by reading, and not shown (open)

## A running transfer whose sources change their history

A catch-up compares histories [when it resumes, and for the entries of an exact round](bug-half-a-catch-up-from-a-copy.md). It does not compare one page or round of rows with the next, the entries of a round that is not exact, or its tail.
Nor does a backfill compare its entries. So if a transfer's sources are first a copy of the cluster and then the original, while the receiver keeps running, its store may hold parts of both under the original's checkpoint.
A copy's disk serves only once it is verified, so that takes a running copy whose replicas answer at the members' addresses. Whether the handshakes then let both serve the same process was not tried.

The cure would be for each request to name the history that the receiver has so far, and each page of rows its own, and for a source to refuse one that it knows to differ.

## Seen once, and not traced

- One of about 570 long seeds had a catch-up unfinished after 30 s.
- In the simulator, appends went unanswered while the end of a chain kept jumping to round trips of 6 s.

## Smaller ones

- The marking of old requests is never tried again if a full disk made the first start skip it.
- A follower's certificates, and any that are copied in while a process runs, are not synced. After a power loss they may have to be copied again.
