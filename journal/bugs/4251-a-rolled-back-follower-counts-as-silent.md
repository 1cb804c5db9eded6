# 4251: A follower behind a hub that is rolled back counts as silent

**Open** for a follower that has changed hubs, and otherwise fixed before any release had it. **Found by** an independent tester (a model), who tried to break the fix of 2512.

**How it showed.** A follower behind a hub went back to 0.4.0, and `wait` failed until `followers --forget`.

**Cause.** A report without a seal replaced a sealed one only if it came directly, since anybody can copy a row.

**Fix.** It also does if it is two links old and comes from the same service that brought the sealed one. That hub has had the seal, and has taken the follower's name from its certificate. Rows now name that service,
so this holds across replicas and restarts. A hub applies the same rule to its own rows and passes the seal on, which covers deeper followers.

**The limit.** If the next two hubs above such a follower have both lost their rows, or it has changed hubs, its report has the very bytes of a reader's forgery. It then counts as behind until `followers --forget`.

**Tests.** `a_row_without_a_seal_replaces_one_with_it_only_if_the_follower_or_its_own_hub_has_brought_it` and `a_hub_passes_on_the_seal_of_a_follower_that_was_rolled_back_but_not_for_a_reader`.
