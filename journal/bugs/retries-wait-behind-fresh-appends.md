# After a pause on full wires, a retry waits behind fresh appends

**How it showed.** `wires_that_are_four_fifths_full_carry_every_append_through_a_pause` passed at `dedae7dd`. After that day's changes to the cadence, the links' rates and admission, its slowest append waits 6.4 s, where the bound is 5.
We did not bisect. Four other seeds of the same case pass.

**Cause.** The replica that resumes has 836 retries in its queue. Behind fresh appends they get a fifth of the lane, so some expire after 2 s and start again.

**Tried.** While fresh appends queue, let retries that have waited for over a second go first. The slowest append fell from 6,398 to 4,511 ms, and the p99 rose from 2,031 to 2,193. Of four other seeds, three were unchanged and one
got worse (2,891 to 3,546). Three of five variants of the rule failed the test, and a lasting backlog might starve fresh appends. We took that for luck, and did not ship it. The test keeps its bound, and is expected to fail.

**The test passes since `d56083e6`,** with 1.3 s for the slowest append against its bound of 5. That commit and its parent changed [the clients](../promoted-calls.md) and [the estimates](../hidden-queues.md). We did not find which cured it, and an unrelated change of history had made it pass too.
