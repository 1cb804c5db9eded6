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

## Fixed, at cluster version 4

The first write existed only to give a key its create revision. Now an admin's put states `create_revision` and `version`, so each key is written once, at its last revision, and `add_creations` is gone.
The import also keeps versions, which it never did, and writes a changed key's value once and not twice.

| where the numbers travel | verdict |
|---|---|
| A new kind of operation | Every match on a put, in rights, quotas, costs and results, would need a second arm. |
| A table beside the transaction | It would have to follow the writes through the plan and the batch. |
| **An optional box on the write** | Chosen. It adds 8 bytes to a write in memory, and nothing to its encoding unless it is set. |

The numbers count only if the put creates the key. Otherwise a version of 1 could follow an earlier entry, and watches take that for a creation.

One case still writes a value twice: etcd's last revision both updated a key and deleted one whose old value is compacted. That revision must be a batch, which cannot state the numbers, so the updated key
is first put one revision earlier with the same value. `an_import_keeps_the_version_of_a_key_that_a_compacted_delete_was_written_with` covers it.

**Tests.** `an_import_invents_no_value_for_large_keys_that_were_created_together` was the expected failure. `only_an_admin_of_the_whole_log_states_a_new_keys_create_revision_and_version` has the rule, and the Go tests against real etcd now compare versions too.
