# 249: A rollback published empty keys that the import had invented

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [211](211-import-hid-the-last-deletes.md).
etcd was compacted at its last revision, which deleted keys. A rollback to a position within the import made them current, with empty values.

**The cause.** To repeat a delete, the import must first put the key, and etcd no longer had its value.

**The fix.** Such a key is put with a lease, which the import revokes later. Rollbacks leave alone a key that had a lease.

| option, weighed on paper | verdict |
|---|---|
| Leave those keys out | It brings back 211. |
| Refuse the import | Compacting before a move is ordinary, and 0.2.0 imported it. |
| Purge them | A purge is another delete, which etcd never made. |

**The cost.** One lease during the import.

**What is left.** Histories and reads by position still show the empty value, which is the limit of 233. A key of over 1 KiB cannot have a lease, and can still be put back.

**Test.** `no_rollback_puts_back_an_imported_key_whose_value_was_compacted`.
