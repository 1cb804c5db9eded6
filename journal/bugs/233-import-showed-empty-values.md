# 233: The import showed empty values that etcd never had

**Found by** an independent tester (a model), on real processes of 0.2.0. `history` and `list --at` showed them.

**Cause.** A key that had changed was first written empty, to give it its create revision. The compaction hides that from reads by revision, but not from reads by position or time.

**Fix.** That first write has the key's present value. So a position within the import shows some of the imported keys, each with its imported value.
If keys that were created together have outgrown one transaction, they get their first values from etcd.

A replicated floor, below which no position can be read, would hide the import's steps altogether. It was not built: it needs a new command, and a way to every follower.

**Cost.** A changed key's value is written twice. It was not timed.

[The keys that the last revision deleted](249-a-rollback-published-invented-keys.md) need no value any longer.

**What is left.** An empty value remains for keys that were created together and now have over 3.5 MiB, if etcd has compacted their first values. They must share one request to share their create revision, and no true values fit it.

**Test.** `TestImportShowsNoValueThatAKeyNeverHad`. `an_import_invents_no_value_for_large_keys_that_were_created_together` is expected to fail.
