# Suspected by reading, and not shown (open)

## Seen once, and not traced

- `many_small_connections_cannot_push_out_a_larger_honest_one` once found its connection to the follower closed, with every core busy. Over 50 runs under load, some with random pauses, did not. By reading it was no eviction: when the port's
  memory is full, some other caller is over 6 MiB beyond its reserve, and the honest one holds about 2. The follower may have ended. The test had lost its log, and now prints that and its exit status.
- One of about 570 long seeds had a catch-up unfinished after 30 s.
- In the simulator, appends went unanswered while the end of a chain kept jumping to round trips of 6 s.
