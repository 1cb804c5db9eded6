# Three of seven that were restored to before the cluster grew formed a second cluster

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** In our test the three founders gave a new append the position of an acknowledged one, while the other four were up.

**Cause.** Rebooted disks commit at once if all the voters that they know are there. Only a lone voter waited for later members to dial it.

**Fix.** Up to three voters now wait those 3.2 s unless a majority is proven, and any number do with `wait_for_all_voters` (`identity.rs`). They [listen to strangers meanwhile](123-a-restored-lone-founder.md), whose counts of votes put them in doubt.

**What it costs.** Such a cluster commits 3.2 s later after a majority has rebooted at once. Restarts and rolling reboots pay nothing.

**What failed.** At first a cluster that was being founded waited too, since its folders might be deployed a second time. Every founding then took 3.2 s longer, and the simulator's seeds for images restored only 8 machines where their test demands 50.
So founders that have never voted do not wait, and deploying all of them again on new hosts is still unsafe.

**The second fix.** Four or more voters did not wait by default, to spare clusters of five or seven a stall after each power loss. But five restored founders are a minority of eleven, and four are half of eight.
Any number now waits, and `FEW_VOTERS_MAX` is gone. Founders that have gone on [stop when a later member reaches them](../restored-founders.md).

**The limit.** Founders that no later member reaches are [beyond any cure](123-a-restored-lone-founder.md).

**Tests.** `three_founders_of_seven_that_are_restored_together_form_no_second_cluster` failed before the first fix. `any_number_of_voters_that_have_all_rebooted_give_later_members_time_to_dial_them` includes the expected failure of the second.
