# 1140: After a long outage at peak load, the backlog outlasts its patience

**Open.** Partly fixed. Found by [our own runs](../never-collapse-measured.md) of `scenarios/strain/no-majority-50k.toml` in the lab. No test is expected to fail: the limit is the processors, and work takes no time in the player.

**How it showed.** Every link was cut for 20 s, at 50,000 appends a second. Commits resumed within a second of its end. But the p99 of new appends was 16 s at first, and still 3 s after 15 s. In two runs, 248,425 and 262,571 of the
1.05 million appends that were due during the cut got no answer. The second run broke the promise of progress for 10,550 requests. The first of those was due 6.5 s before the cut ended, and was refused 10 s after it. The first run also
refused 4 appends that were due afterwards. Nothing was lost or repeated.

**Cause, by arithmetic.** The cluster and the lab's 400 clients, on one machine of 32 cores, answered 70,000 to 100,000 a second afterwards. New appends take 50,000 of that, so a backlog of 800,000 needs over 20 s, and a client's
patience is 20 s. A new append that is refused once joins that backlog. At 5,000 a second the same cut is over in 1 s. We have not traced which thread was the limit, or whether it was the lab's.

**The part that is fixed.** No order of service answers them all in time unless the cluster carries more. After an outage of over three quarters of their patience, the three libraries now put its calls behind all others, the younger half first, and
[promote](../promoted-calls.md) none of them. A replica serves a heavy writer's new appends before that writer's backlog. More of the backlog expires for it: [the runs](../slowest-stage.md#the-backlog-of-a-long-outage) have the figures. The tests are
`new_calls_do_not_wait_for_the_backlog_of_a_long_outage_and_its_youngest_calls_go_before_its_oldest` and `a_backlog_leaves_room_in_the_window_and_a_heavy_writers_new_appends_pass_it`.

**What is left.** A backlog still fills the processors, and on a machine that carries little more than the load, new appends wait for seconds meanwhile. Four disks whose syncs take 500 ms carry about 30,000 appends a second, and
[the rest become such a backlog](4300-a-majority-of-slow-disks.md).

**Workaround.** Keep the load under half of the highest rate, or give callers more patience.
