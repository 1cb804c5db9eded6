# 260: A batch's position stood for the keys before it, once its first entry is gone

**Found by** the lead developer (a model), in two records of 180 s that an independent tester's load had made. An independent tester (a model), on all
promises, found it too, and showed that `rollback --to` a batch's position published the version before it at a replica that had rejoined.

**How it showed.** Of 9,735 queries by position, 566 named a position within a request, where [224](224-half-of-a-batch.md) should have
moved it to the request's end. We sorted them by whether that request writes the queried keys before and after the position.

| the request writes the queried keys | queries | verdict |
|---|---|---|
| not after the position | 511 | The keys are those of the request's end. Only the position is earlier. |
| after it, and the query looks like a next page | 51 | [245](245-old-clients-lost-later-pages.md). 29 of them showed a half. |
| only after it, in any other query | 4 | This bug: the keys from before the request. |
| before and after it, in any other query | 0 | |

**Cause.** An entry says whether it continues a request, but not where that began. If the entry at the position is gone, and the next one that is
held continues a request, the position may lie in that request or before it.

| option, weighed on paper | verdict |
|---|---|
| Refuse such a position | It would refuse positions of unrelated requests too, in streams that promise to keep them. |
| Keep a stub of each request's first entry | Compactions and catch-ups would have to look ahead, across segments. |
| **Store in each entry its index in its request** | Built. |

**Fix.** From cluster version 3 on, the state machine gives each entry of a request of several its place. A store that lacks the entry at a position asks
the next one that it holds. A frame has no flag left, so a zero byte before the author's name announces the place. No earlier frame has one there, so
nothing is migrated. The place also says whether the request is a batch, which has no pages. That cures 245 for batches.

**Cost.** Two to four bytes on disk for each such entry, and as much in its metadata on the wire. A lone put pays nothing.

**What is left.** Entries from before version 3 have no place, and nothing can give them one once their first entry is gone. `the_position_of_a_batch_of_version_2_stands_for_it_without_its_first_entry` is expected to fail.

**A test that showed nothing.** `a_batch_stays_whole_in_a_stream_once_its_other_entries_are_trimmed` left out the batch's own position, and passed with it
too, since the store had not yet dropped what it called trimmed. It now also asks a replica that has rejoined.

**Tests.** `a_batchs_position_stands_for_it_at_a_node_that_lacks_its_first_entry` and `a_range_from_an_existing_key_shows_a_whole_batch_without_is_next_page`
both failed before the fix.

## In release 0.4.0

Since [the redesign](../points-between-requests.md), a store answers for a position only at or after its request's end. If the entry is gone and the next one has no place, the follower asks its source, or else the read is refused.
`a_follower_without_the_first_entry_of_a_batch_of_version_2_asks_its_source_or_refuses` replaces the expected failure. `a_mirror_of_prefixes_gives_the_right_keys_of_old_entries_or_refuses` tries every position of random logs of versions 2 and 3.
