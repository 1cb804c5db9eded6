# A lasting flood, or one under many names, still held up everyone

**How it showed.** The conditions of [S8](s8-work-not-charged.md), kept up for 10 s at three replicas, made another service's append wait 7.9 s on a busy machine, in which the applier worked for 4.6 s.
Sent by one follower in 40 names, they made it wait 8.3 s, with 3.4 s of applying.

**Causes.** Work counted only against the lane's window. That grows to 20 MiB, probably because each lane takes the wait behind the others for a slow network. And every name is a light
writer, which may pass the window up to 28 MiB. Two kinds of request were also dearer than they counted. A forwarded renewal compared every rule of up to eight followers with its
author's. And answering one of many copies of a request searched them all, in the loop that votes.

**Fix.** What appends count beyond their bytes may fill only the least window, or twice that for light writers together. The rest goes to the lower class, so it does not queue ahead of others either.
A renewal counts 512 bytes for each follower, and the rules are compared in one pass. Copies are found by ticket. The applier then worked for at most 1.0 s and 0.5 s during one append.

**Tests.** `a_window_that_has_grown_holds_no_more_work`, `a_caller_with_many_names_puts_little_work_ahead_of_another`,
`renewals_through_a_long_chain_put_little_work_ahead_of_another_writer`. The search among copies has no test, since that needs a clock and the crate may have none.
Timed once, answering one of 20,000 copies took 40 times as long as one of 200 before the fix.

**Cost.** By arithmetic, one replica takes at most about 32,000 entries a second in batches of tiny entries over a round trip of 250 ms, where a grown window took five times that. Single entries count as before.

**Attacked.** By reading alone: each count of extra work is undone where it leaves, and a lane and queue without any always take one more append, so nothing stays shut. While light writers keep the
least window full of such work, batches in the lower class do not enter, not even for a backlog's least share.
