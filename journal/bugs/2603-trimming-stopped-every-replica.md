# 2603: Trimming beside etcd's history stopped every replica

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** With default settings, one etcd put a second and a burst of small overwrites, no append and no linearizable read was answered for 14 to 142 s. There was no fault. All replicas have the same log, so all stopped at once. A stream in place of etcd's history did the same.

**Cause.** Three things, each of which made the next worse.

1. The bitmaps that tell a trim which puts are superseded were dropped at the compaction point. etcd's floor, or a stream's, lies up to 2 GB before that. So the trim looked up every entry.
2. A lookup began with the newest run of the index. Where history is kept, every run has later versions of a busy key, so it searched them all.
3. A late trim took 16 segments in one commit. The index was not merged meanwhile, so its runs grew in number. Applying waited for that commit once the log was at its limit.

**Fix.**

1. The bitmaps are kept back to the oldest position that can be read, up to 48 MiB. After a start or a catch-up they are recovered from the index.
2. A lookup for a trim begins with the oldest run, and stops at the first version that supersedes the entry.
3. A commit takes no further segment once it has copied 16 MiB, or made 8,192 lookups. The index is merged between commits.

[Trimming pinned history](../trimming-pinned-history.md) has the options, the figures, and what happens after a restart.

**Cost.** Where history is pinned, up to 48 MiB of memory, as much again during a recovery, and one more pass over the index after a start. The tester's script peaked at 361 MiB in all. Where a trim must copy most entries, a slow disk makes two more syncs for each 16 MiB or segment. No format has changed.

**Tests.** `a_trim_asks_the_index_nothing_although_the_floor_is_far_behind_the_compaction_point`, `nor_does_it_after_a_restart`, `bitmaps_that_are_recovered_from_the_index_lose_no_version_that_can_be_read`, `a_trim_that_must_ask_the_index_searches_few_of_its_many_runs` and `segments_that_are_costly_to_trim_are_committed_one_by_one`. In the tester's script no append now waits for as long as 0.3 s.
