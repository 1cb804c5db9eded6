# 224: A rollback to a batch's position published half of the batch

**Found by** an independent tester (a model). A batch wrote a certificate and its key, and returned its first position. `list --at` that position
showed the new certificate with the old key, and `rollback --to` published them so.

**The cause.** Queries took any position as it was, and rollbacks and objects read through queries.

| option | verdict |
|---|---|
| Return a batch's last position | Programs count on the first, and any other position inside would still show a half. |
| Refuse a position within a request | True, but the one position that a writer knows would be useless. |
| **Take it for the request's last** | Chosen. It is done once, where a query is answered, so it holds for gRPC, HTTP, the CLI, objects and followers. A rollback resolves both of its positions so. |

**What the first design missed.** A transaction can read between two of its writes, and a caller fetches the rest of a large result at that very
position. Moving it on would silently lose, say, the previous values of a delete. Such a query looks like any other. So it now says `is_next_page`,
which the three libraries and the etcd front end set. For programs that do not, each node remembers the last 4,096 pages that it left out there.
**What is left:** such a program gets the keys as of the transaction's end, if it asks another node for the next page. The response names that position.
That memory caused [245](245-old-clients-lost-later-pages.md) and [248](248-a-remembered-page-showed-half-a-transaction.md), and is gone.

A stream or a follower of prefixes lacks some of a request's entries, so `continued` alone does not find the end. The revision does, since only one
request of a revision writes users' keys. If the position's own entry is gone and none of the request's earlier entries is held, a replica shows the
keys before the request, which is still no half; a follower asks its source.

**The cost.** One more read of an entry for each query of the past, and one more allocation for each transaction.

**Where else we looked.** Times and revisions already resolve to the end of a request. A key's history shows single entries and pages by their
positions, so it is left alone. Reads of the log mark `continued`.

**Tests**, in `history/whole_requests.rs`: `every_position_of_a_batch_stands_for_the_whole_batch` and
`a_batch_stays_whole_in_a_stream_once_its_other_entries_are_trimmed` fail against the binary of release 0.2.0.
`the_next_page_of_what_a_transaction_read_between_its_writes_is_as_of_then` guards what must not change.

## In release 0.4.0

The guess at a next page is gone, with [the redesign](../points-between-requests.md). A query within a transaction that lacks `is_next_page` is `INVALID`. `a_query_within_a_transaction_must_say_whether_it_is_a_next_page` replaces the expected failure.
