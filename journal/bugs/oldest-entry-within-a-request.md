# The retained log could begin in the middle of a request

**How it showed.** A `Read` from the oldest position got the end of a request, and nothing in it said so. With requests of seven entries, a log began at the sixth of one. This was left of [W2](w2-half-a-batch.md).

**Cause.** The log is trimmed by whole segments, and a fetched segment is sealed wherever a reply ends. So are a store's own, when a small disk cuts a long checkpoint. An entry's mark said only that another follows it.

**Fix.** A frame also says whether it continues the one before. Every change of the files passes through one commit, which moves the first position past such entries, whoever set it: a trim, a peer or a restore.
The manifest notes how much of each segment they take. They do not count toward the retention, so moving past them never shortens the log below it.

Cutting segments only between requests would have needed no mark, but a fetch can be cut short anywhere, and a lease's end can be larger than a small disk can copy.

**Tests.** `a_log_that_was_fetched_is_trimmed_between_requests` and `a_log_begins_with_a_whole_request_and_keeps_its_retention_wherever_its_segments_are_cut`. Both failed before.

**Cost.** The store's format and the transfer protocol go to version 4. The log can be one request longer. Entries that were written earlier have no such mark.

**Attacked.** A second reader found no hole. Replicas' folders, a follower's copy of one prefix, and backups that `4bda1e4` and `f0e09e4` had written all gave the same keys. After more requests of seven entries, the replica's log and
the follower's began with a whole request, and held more than their retention. `keys_and_whole_requests_outlast_any_order_of_transfers_restores_and_power_losses` ran 1,200 seeds, and fails without the move of the first position.
