# S7: An admin of one prefix froze every replica

**How it showed.** 30 appends of 15 kB, each deleting one service's rights 1,000 times under a condition that failed, stopped every replica's
store for 9 to 37 s.

**Cause.** Judging a change of rights compared every old rule with every new one and with every rule of the admin, for each write.

**Fix.** Rules are kept sorted, and looked up by binary search. A change is allowed if the rules outside the admin's prefixes are the same
before and after, and those are found once for each service in a batch. Admission also charges for the work, as in [S8](s8-work-not-charged.md).

**Tests.** `long_lists_of_rules_do_not_make_a_change_of_rights_slow_to_judge`. `a_key_is_allowed_exactly_if_some_rule_allows_it` holds the
search against the plain definition.

**Cost.** None. Outcomes and the stored form of rights are the same.

**Attacked.** On two cores the other service's append took 0.07 s. But an admin can nest its own rules, so that one search took 60 steps. Batches that changed 63 services' rights then held
an append up for 6 s on a busy machine, with 0.9 s of applying. Only the rules that no other covers are searched now, in one step, and that is 0.2 s: see `nested_rules_are_no_slower_to_search_than_others`.
The same batches, when denied, [ran on the applier's thread](denied-appends-held-up-the-applier.md).
The new search was then attacked by reading alone: it gives the old answers, and rights are stored as the same list of rules, so replicas and old data agree.
