# 115: A start without the manifest deleted the store

**Found by** an independent tester (a model), among the faults of disks.

**How it showed.** A lone member started after `manifest` had been moved away, as `fsck` may do. The start deleted every other
file of the store. Putting the manifest back no longer helped.

**Cause.** `Store::open` said "no store" whenever the manifest was absent. The caller then made an empty store, and loading a
store removes every numbered file that its manifest does not list.

**Fix.**

- A folder with segments or an index and no manifest is *damaged*. Only tables may precede the first manifest, so a crash
  during the first `create` still reads as empty. Counting the tables too was the first idea, and would have turned that
  crash into a repair.
- That leaves a store with tables alone, and a `store/` that is gone altogether. A member that has a WAL and no peers refuses
  to start without its manifest, before it opens anything.
- Setting a part aside used to delete the one that was set aside before. During a repair that is the fuller copy, and its
  successor may be empty. The first now stays, and the latest goes to `store.damaged-again/`.
- A follower replaced a damaged copy in place, whether or not any source was left. It now links the files into
  `store.damaged/`, and deletes them once the new copy has been current or is out of space.

**Looked at and left.** A missing `identity` is refused already. A lone member without its WAL deletes nothing and starts
without a vote, which is how an operator gets a backup from it. A member whose configuration lists peers that have all been
removed still sets its store aside, and keeps it.

**Cost.** Up to two damaged copies take space until a repair ends or needs it. No format changes.

**Tests.** All four failed before the fix:
`a_cluster_of_one_that_misses_a_file_of_its_store_changes_nothing_and_starts_once_it_is_back`,
`a_store_without_its_manifest_is_kept_until_it_is_repaired_though_its_successor_is_damaged_too`,
`a_follower_keeps_a_copy_that_misses_a_file_until_a_source_has_replaced_it`, and
`a_lost_or_shortened_file_is_damage_and_a_new_store_replaces_it`, which used to leave the manifest out.
