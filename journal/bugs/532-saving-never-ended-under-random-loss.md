# 532: Under heavy random loss, a site never stopped saving

**Found by** the simulator, in 13 seeds with 30% loss, with the change that brought [the site's budget](../site-budget.md#the-second-attempt-which-is-kept). No release had it.

**How it showed.** A majority did not answer, or a replica did not regain its vote, before the seed's deadline. Nothing was lost.

**Cause.** While a site saves, its links send few repairs and resend no control messages. That was meant to last for one short trial under random loss. We read three ways in which it could go on, and did not trace
which struck which seed. On a quiet link the loss was averaged over one or two packets, so it seemed to end and to return. Where reports take seconds, the trial ran out without a verdict and began again. And the
remembered random loss could only fall, so noise wore it down. We had tried the budget only at 1,000 appends a second on the reference network.

**Fix.** The average covers at least 16 kB. A site that sends less than its budget would be does not save. A trial without a verdict counts as random loss, and that loss follows the mean.
Afterwards the short scenarios of the journal give a p99 of 1,737 ms behind a policer of packets, 913 behind one of bytes, and 756 at 35% random loss.

Those rules are gone again: random loss [no longer starts a trial](../policers.md).

**Tests.** `random_loss_never_makes_the_site_save_when_it_begins_or_ends`, and the suites of seeds.
