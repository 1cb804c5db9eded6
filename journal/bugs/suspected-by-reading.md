# Seen once, and not shown (open)

Neither can have a test that is expected to fail, since such a test must fail every time, and nothing is known that brings either about.

- `many_small_connections_cannot_push_out_a_larger_honest_one` once found its connection to the follower closed, with every core busy. Over 50 runs under load, some with random pauses, did not. By reading it was no eviction: when the port's
  memory is full, some other caller is over 6 MiB beyond its reserve, and the honest one holds about 2. The follower may have ended. The test had lost its log, and now prints that and its exit status.
  It runs real processes, so there is no seed to replay.
- One of about 570 long seeds had a catch-up unfinished after 30 s. This journal has neither its number nor its commit. [A copy that passed over its only source](copy-passes-over-its-only-source.md) looks the same and has been fixed since, but nothing shows that it was that.

One more was real, and is [fixed](../roll-call.md#outcomes-after-a-pause): just after a pause, a replica believed outcomes and marks by the time from before it.

Two others were played, and are real: [forgeries that a lagger carries](lagger-carries-forgeries.md), and [a chain with round trips of 6 s](chains-are-slow.md).
