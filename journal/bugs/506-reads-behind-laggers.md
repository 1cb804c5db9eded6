# Stale reads get no answer behind lagging replicas (open)

**Found by** our own runs of the simulated worlds 88011 and 6200017.

**How it shows.** Several replicas catch up on downlinks that the log half fills. Stale reads at their sites get no answer in 20 s, and their subscribers can keep them behind for minutes.

**Cause.** A session that has read at a current replica cannot return to its own, so its answers share a full downlink. [The earlier entry](stale-reads-behind-laggers.md) has the trace, and two possible cures. Neither was tried, for want of time.

**Test.** `stale_reads_are_answered_while_four_replicas_catch_up` is expected to fail. Its reads go unanswered without subscribers too, so it does not show their part. With downlinks of 36 Mbit/s in place of 30, and the same log in smaller values, all were answered.
World 6200017 kept every promise when we played it again, though its subscribers' p99 was 60 s.
