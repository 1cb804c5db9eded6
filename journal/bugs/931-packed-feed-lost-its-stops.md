# 931: A compressed feed let a follower stand within a request

It came with [compression](../compression.md), and was never released. The followers' existing tests found it.

**How it showed.** A follower far behind a follower of prefixes stood at position 41, the first entry of a request, after 6 MiB.

**Cause.** A source of prefixes names the ends of requests from the entries that it has just sent. The selection holds its pages only weakly, and relied on the response's runs to keep them. Packing
takes those runs out of the response, so a page from the store was gone. The source then saw no entries, and fell back on the rule for entries that do not record their request's end.

**Fix.** The pages stay pinned until the response is complete.

**Tests.** `a_follower_far_behind_a_restarted_follower_of_prefixes_stands_only_between_requests` and `a_follower_far_behind_stands_between_transactions_of_which_its_source_has_only_the_first_entries` failed without it.
They meet packs because their feed never says that it is local, and their values are zeros.
