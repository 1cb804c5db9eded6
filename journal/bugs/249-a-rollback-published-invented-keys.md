# 249: A rollback published empty keys that the import had invented

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [211](211-import-hid-the-last-deletes.md).
etcd was compacted at its last revision, which deleted keys. A rollback to a position within the import made them current, with empty values.

**The cause.** To repeat a delete, the import must first put the key, and etcd no longer had its value.

**The fix.** That revision is written as a plain batch, which can delete an absent key, so nothing is put.
The first fix gave the empty key a lease, which rollbacks leave alone. Histories still showed it.

| option, weighed on paper | verdict |
|---|---|
| Leave those keys out | It brings back 211. |
| Refuse the import | Compacting before a move is ordinary, and 0.2.0 imported it. |
| Purge them | A purge is another delete, which etcd never made. |

**The cost.** A batch takes 1,000 keys of UTF-8, and values of 1 MiB. Beyond that the import fails before it writes, and asks for any write to etcd. Release 0.2.0 imported such a store, without its last deletes.

**Tests.** `no_rollback_puts_back_an_imported_key_whose_value_was_compacted`, `an_import_that_cannot_repeat_a_compacted_delete_asks_for_another_write`,
and `an_import_invents_no_value_for_a_key_whose_delete_is_the_compaction_point`, which was an expected failure.
