# Suspected by reading, and not shown (open)

## A lagger carries a removed member's forged votes

A replica that has missed a removal passes on the votes that it is given, and takes them into its own. So a removed member that lies could reach a replica that has removed it, through one that this replica hears and is not heard by.
That is so at `9ee8435` too, though [laggers now pass on more](bug-chain-of-laggers.md). Ignoring the lagger is no cure, since a majority may need its vote. It was not played.

## Seen once, and not traced

- `many_small_connections_cannot_push_out_a_larger_honest_one` once found its connection to the follower closed, with every core busy. Over 50 runs under load, some with random pauses, did not. By reading it was no eviction: when the port's
  memory is full, some other caller is over 6 MiB beyond its reserve, and the honest one holds about 2. The follower may have ended. The test had lost its log, and now prints that and its exit status.
- One of about 570 long seeds had a catch-up unfinished after 30 s.
- In the simulator, appends went unanswered while the end of a chain kept jumping to round trips of 6 s.
