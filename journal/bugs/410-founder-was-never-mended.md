# 410: The founder of a cluster that grew was never mended

**Found by** an independent tester (a model), among the changes of members.

**How it showed.** A cluster was founded with one member and grown to three. One flipped bit in the founder's store made it
exit at every start, saying that nobody could repair it.

**Cause.** Whether there are peers was read from `config.toml`, which nothing rewrites when members are added.

**Fix.** The folder already had a note, `replicated`, that the running replica keeps up to date. Either the note or the
configuration now allows a repair. The founder need not know the others' addresses, since they dial it. The same check guards
the WAL and a damaged identity.

**Cost.** None.

**Test.** `the_founder_of_a_cluster_that_has_grown_is_repaired_by_members_that_its_configuration_lacks` failed before.
