# 110: A quiet log refused renewals

**Found by** an independent tester (a model). After 50,000 identities had made requests that write nothing, with no entry between them, every further one got `BUSY`.
Locks and leased keys then expired, although they were renewed in time. A node made itself a new identity every 10 s, so keep-alives alone would have got there in a day.

**Cause.** Forgetting a client raises the watermark past the position in its identity. A client born at the log's last position could therefore not be forgotten, and
the full table took only requests that move the log.

| option | verdict |
|---|---|
| Apply a renewal without recording it | Safe for renewals. But a failed condition or a grant must be recorded, and those would still get `BUSY` for ever. |
| Give out identities born beyond the log's end | Callers make identities from any position that they have seen, and those would all be too old. |
| A finer watermark, over the nonce | It refuses a growing part of all new identities, at random. |
| **The machine moves the log** | One delete of a control key that never exists. It raises no revision, and is outside the users' keyspace. |

These were weighed on paper. The log moves when half of the table was born at its last position, not when the table is full. Otherwise the watermark would pass that position in the
same step, and the identities that had just been given out would be too old. It also moves whenever an eviction is blocked, which a small service's account can be earlier.

**Cost.** One entry for 25,000 such clients, which a subscriber of the whole log sees. Two comparisons for each request. The rule needs cluster version 3. At version 2 a node
now keeps its own identity while the log stands still, which removes the cause that needs no client.

**Tests.** `a_quiet_log_takes_any_number_of_clients_that_write_nothing` was seen to fail under version 2's rules. The old test of the refusal now runs at version 2.
