# 716: Leases ended seconds late over long links

**Found by** an independent tester (a model), on real processes. At round trips of 300 ms they were up to 3.4 s late.

**Cause.** A step was a sleep and then a commit, and took at most a quarter off a lease.

**Fix.** A barrier leaves every 200 ms, with up to eight under way. Each that commits earns 200 ms, and real time counts while there is earned time to spend. The tester's 30 leases then ended 0.3 to 0.9 s late, in one run.
Judging each barrier against the usual delay was dropped on paper: a few outages in a row spoil any estimate of that.

**Cost.** While any lease exists, a replica commits five barriers a second on long links too.

With eight, leases still ran slow where a commit took over 1.6 s. Now 32 may be under way, which `a_lease_keeps_pace_where_a_commit_takes_seconds` needs.

**What is left.** A lease's time starts with a commit and its expiry is another, so it ends late by two. `a_lease_ends_on_time_where_a_commit_takes_seconds` is expected to fail. Beyond 6.4 s for a commit, leases run slow.

**Test.** `a_lease_ends_on_time_though_commits_are_slow`. It plays the loop that drives the timers, and does not run it.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
