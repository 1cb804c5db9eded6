# W2: Followers and subscribers showed half of an atomic batch

**How it showed.** Each batch wrote one version into two keys. With no fault, linearizable listings at a follower paired two versions. A follower that was
cut off within a batch served that half, also after a restart. Subscribers' events ended within batches too, so the table in `examples/routing.rs` could be half changed.

**Cause.** The log did not record where a request ends. Pages, and the pieces of a paced subscription, ended at any entry, and a follower published each.

**Fix.** The machine marks an entry `continued` if its command makes another, the deletes of an ended lease included. The mark is a bit in the entry's frame and a field in the API.
A reader of some prefixes keeps the mark only if a later entry of that command is under them, so it is exact in a follower's copy too, and down any chain. A response has whole requests or a piece of
one. The three client libraries put pieces together, and a follower refuses a message that ends in one. `Subscribe` and HTTP put them together at the server. The example is right as it is.

Never cutting a request was the simpler design. But a lease's end can delete 50 MB of keys, which no message holds, and a batch of 4 MiB would defeat the pacing on a thin link.

**Tests.** `a_follower_that_is_cut_off_within_a_batch_shows_none_of_it_and_passes_none_on`, `an_event_never_has_part_of_a_request` in three languages, and
`an_event_or_a_plain_subscriptions_response_has_whole_requests`. All failed before. Every seed with followers now checks their marks, and that none stands within a request.

**Cost.** The store's format and the transfer protocol go to version 3. A subscriber holds one request in memory, and sees its first entry only with its last. For `Subscribe` and HTTP the server
holds it, on the caller's account.

**What is left.** Entries that an older release wrote have no marks. [Followers no longer show that, and subscribers can](requests-from-before-the-upgrade.md).

**Attacked.** Three replicas and a chain of followers with prefixes were upgraded from `4bda1e4`. They took shuffled batches of up to 3.6 MB, and three leases that ended with 12,000 deletes (11 MB),
while the followers were killed twelve times. No Python event, server-sent event or follower's listing had part of a request, nor had the events of a restored backup. An old backup restored too.
A raw `SubscribePaced` got 1,237 pieces in 1,517 responses. A raw `Subscribe` got pieces only of the leases' ends. By reading, a follower needs room for a whole request at once, and a `Read` from the oldest position can begin within one.
