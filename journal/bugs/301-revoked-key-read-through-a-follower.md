# 301: A revoked key read later values through a follower

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A follower's feed had stopped. A certificate that was revoked afterwards went on reading new values by
transactions through it, and its appends were written.

**Cause.** A follower passed on its caller's name, and not its key. Only the node that held the connection checked the key,
by its own copy of the list.

**Fix.** A forwarded call names the first 64 bits of each key's fingerprint, in `Call.forwarded_keys`. Every check of a
caller's key covers those too: before an append starts, and after anything has been read for it. From cluster version 3 on
the request carries all its keys into the log, and the machine denies it if one is listed at that position. That also
covers a direct caller of a replica that is behind. Keep-alives are joined only if they have the same keys.

**Rejected.** A field in `AppendRequest`, which release 0.2.0 would refuse during an upgrade. Rows for the list, which a
folder of 0.2.0 would lack: the machine reads the key from its ledger, once after each change or start.

**Cost.** With TLS a command grows by 2 bytes, and 8 for each key. At cluster version 2 a replica judges on arrival, by its
own store. A follower of 0.2.0 passes no keys on.
[The fixes were timed together](../cost-of-the-fixes.md#the-fixes-after-020), and this one not alone.

**Tests.** `a_revoked_key_neither_reads_nor_writes_through_a_follower_that_has_not_heard_of_it` failed before the fix.
`a_request_is_denied_while_one_of_its_keys_is_revoked` covers the machine at both versions.
