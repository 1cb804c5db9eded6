# 245: Clients of 0.2.0 lost the later pages of a transaction's results

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [224](224-half-of-a-batch.md).
A transaction put a key and deleted six large ones. The next page of their previous values, asked for at another replica, was empty.

**The cause.** Without `is_next_page`, the position moved to the request's end, unless that very node remembered the page.

| option, weighed on paper | verdict |
|---|---|
| Refuse a query that could mean either | Programs of 0.2.0 would still lose the values. |
| Move on only within batches | Entries do not say whether a batch or a transaction made them. |
| Move on only when asked to | It brings back all of 224 for HTTP. |
| **Let the flag be absent, and then judge by the query's form** | Chosen. It needs no memory. |

**The fix.** The libraries, objects and rollbacks say true or false. Otherwise a query is a next page if it only reads from a key that exists at
that position. One key alone counts only over gRPC, where the libraries of 0.2.0 ask so; over HTTP a page goes on with `start`.

**The cost.** A part of 224 is open again: a query of that form, without the flag, shows a part of a request, as in 0.2.0. It is the same bytes
as a next page. Since [260](260-a-batchs-position-without-its-first-entry.md), entries say whether a batch made them, so only transactions are left.
There, any answer is wrong for one of the two callers, and a refusal breaks the programs of 0.2.0 that page correctly.
`a_range_from_an_existing_key_shows_a_whole_transaction_without_is_next_page` is its expected failure.

**Test.** `the_next_page_of_what_a_transaction_read_between_its_writes_is_as_of_then`.

## In release 0.4.0

The first option was taken after all, with [the redesign](../points-between-requests.md): a query that could mean either is refused. The libraries of 0.3.0 always say which they mean. `a_query_within_a_transaction_must_say_whether_it_is_a_next_page` replaces the expected failure.
