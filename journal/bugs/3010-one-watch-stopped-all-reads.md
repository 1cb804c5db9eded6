# 3010: One etcd watch from the past made its replica refuse all reads

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** The log was full of entries without keys, and a watch began before it. The replica answered every read with "waiting for its disk", and failed `/readyz`.

**Cause.** To tell whether an entry's request goes on, the read of etcd's history went on until it had two entries with keys. That scanned the whole log in one read, which then [passed for a hung disk](2003-one-query-stopped-all-reads.md).

**Fix.** A page stops at the first request that begins after 4 MiB. It may be empty, and then says how far it has come. It must stop between two requests: a watcher that is told of a position within one would take its revision for complete. The entry at which it stops tells whether the last one is continued, so there is no second scan.

**Cost.** None.

**Test.** `a_page_of_history_stops_among_entries_without_keys_and_only_between_requests`.
