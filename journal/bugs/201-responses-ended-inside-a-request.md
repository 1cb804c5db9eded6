# 201: A response ended inside a request, and named its revision

**Found by** an independent tester (a model), who tested followers through etcd's API.

**How it showed.** With no fault, an etcd watch at a follower with `--prefix` missed 3,720 of 20,000 puts, and all the deletes of a lease's end. Linearizable Ranges there lacked the revision that they named. It took a request that writes outside the prefix first.

**Cause.** "Everything wanted up to here has been sent" held for the position, but the revision at a position inside a request covers the whole request. Three places ended a response just before the next *wanted* entry: a full response, a page of the store, and a page of previous values. A follower then stood there, and its watches dropped the rest of that revision as already seen.

**Options.**

| option | why or why not |
|---|---|
| Send the revision before | The position is still inside a request, and a position would have two revisions. |
| End at the last wanted entry | Right for the subscriber's keys, and needs no lookup. But a follower's readers would be told positions inside requests. It is what ordinary subscribers get from a page of the store. |
| Look up the request's end for each response | One more read of the store for each response, and a follower of prefixes that feeds another does not have those entries. |
| **Name a stop, and let the follower hold back the rest** | Chosen for followers. |

**Fix.** `Prefixes::read` ends a page between two requests, unless its last entry is `continued`. `Selection` cuts at the last entry that ended a request, and takes the position and the revision from that one entry. A response to a follower also names its last stop (`stops.rs`): its own end, or at a follower of prefixes the last place where that has stood itself. The client holds back what lies beyond (`assembly.rs`), with the epochs and gaps.

**Mixed releases.** A follower of 0.2.0 gets positions that lack nothing from a source of 0.3.0. A source of 0.2.0 names no stops, so a follower of 0.3.0 infers them: the source's head, else the last entry, else the previous response's end once the revision has moved on without an entry. Those may lie inside a request, after all that the follower keeps of it. A folder that 0.2.0 left inside a request has all its entries after the next response.

**What is left.** A follower of prefixes remembers 4,096 of its own positions, and none across a restart. A follower below it that is over 4 MiB behind those stands at a request's last wanted entry now and then. Its keys and its revision are right there, but the position need not be the request's last.

**Cost.** Two fields in each response to a follower. A follower that catches up applies a page of 256 KiB at a time. Appends are not touched.

**Also looked at.** Go and Python pass on a response's own pair. etcd's cursor reads pages of all keys. A subscription that is started inside a request now names no revision until it has left it.

**Tests.** `a_watch_names_no_revision_whose_entries_are_still_to_come` and `a_follower_of_prefixes_stands_only_between_requests_and_knows_the_revision_there` both failed against the binary of 0.2.0. The unit tests in `selection.rs` and `assembly.rs` were written with the fix.

**What the fix broke.** It looked for an entry at position 0, which the store called trimmed. So a follower that subscribed just as the log's first entry came took a needless snapshot, and `a_chain_of_followers_narrows_the_log_and_forwards_all_the_way` failed about one run in thirty. `position_0_has_no_entry_and_is_not_trimmed` was written with the cure.

## Stops before a request

Since [260](260-a-batchs-position-without-its-first-entry.md), an entry of cluster version 3 says where its request began. A follower of prefixes now names the position before that as a stop, with the revision before. It does so only for puts of users' keys, which surely raise
the revision, and only once an entry has shown a place: a lone put, the first entry of a transaction and any entry of version 2 look alike.

`a_follower_far_behind_a_restarted_follower_of_prefixes_stands_only_between_requests` was an expected failure, and passes. What is left are stretches of over 4 MiB without such an entry.
`a_follower_far_behind_stands_between_transactions_of_which_its_source_has_only_the_first_entries` is expected to fail.

## In release 0.4.0

Since [the redesign](../points-between-requests.md), each entry gives the end of its request, so a follower of prefixes names that as a stop. That replaces the stops before a request. `a_follower_far_behind_stands_between_transactions_of_which_its_source_has_only_the_first_entries` was an expected failure, and passes.

**A limit stays for entries from before cluster version 4**, stated in `docs/followers.md`: the position can lie within a request, with the right keys and revision. Entries of version 3 have lost the stops before a request, so that happens to more of them.
`a_follower_far_behind_among_older_entries_has_the_right_keys_and_revisions` asserts it.
