# 360: `POST /v1/txn` refused the flag that it asked for

**Found by** a tester (a model), on real processes, after [the change to points between requests](../points-between-requests.md), which caused it.

**How it showed.** `POST /v1/txn?at_position=P`, with `P` within a transaction, got `INVALID` with the advice to set `is_next_page`. With that flag it got `INVALID` for an unknown field.
A key's history gives such positions, and release 0.3.0 answered. The changelog's upgrade step, "set `is_next_page` in every query by position", would have broken every query by position on this route.

**Cause.** Only `GET /v1/range` had the parameter.

**Fix.** Both routes take it. Defaulting it to false on this route was rejected, since a caller may have fetched next pages here.

**Test.** `a_query_within_a_transaction_must_say_whether_it_is_a_next_page` now tries both routes.
