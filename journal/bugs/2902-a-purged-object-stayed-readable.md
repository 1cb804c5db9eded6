# 2902: A purged object stayed readable

**Fixed,** except for what [the known issues](../../README.md#known-issues) list. **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** `purge KEY` of a large object exited with 0 and erased only the manifest. The secret stayed in live chunks. After `object delete` it stayed in the log, under names that no listing showed.

**Cause.** A purge was of one key, and an object's chunks are ordinary keys.

| option | verdict |
|---|---|
| The service finds the chunks and purges each | It works at version 4, but one large object takes 2,048 of the hour's 4,096 purges. And no node knows all the names: another may keep older log. |
| Every purge writes a second entry, for `KEY/.object/` | The machine cannot tell that a deleted key was an object, so every purge would pay, and the table would halve. That key could also have been purged at version 4. |
| Stores erase the parts of every purged key, with no mark | A purge of version 4 left the chunks alive. Erasing a live value forks the log. |
| **A mark in the purge's entries** | Chosen, and the only one built. |

**Fix.** At cluster version 5 a purge deletes the key's live chunks and marker, and then the key, in one request. Its entries carry `Place::purges_object`, which reaches followers in a field that they already get. The table keeps one row for the object, with the position up to which its parts are to be erased.
Everything that asks about purges asks for a part's object too: the pass, counts and key listings, a catch-up's tail, a regained history, a follower's lost entries, archives and rollbacks. A part that is named by itself is still purged alone.

At version 4 applying cannot change. The replica looks in its index after the purge, and answers `INVALID` if it knows of parts. A check before the purge would have moved it behind its caller's later appends.

**Cost.** One bit in an entry, a number in the row, and two range reads in applying a purge. Admission prices a purge as one delete, though it can make 4,098. A key with more than 4,097 keys under `KEY/.object/` is refused with `TOO_MANY_KEYS`.

**A follower of `o/`** has the chunks of the object `o`, but not its key, and so missed the purge of an object that had no live chunks. Its source now sends it that one delete, and the follower stores it as any other.
Its own clients cannot ask for that key. The list of purges for lost entries has such objects too. So a follower learns when the key that is its prefix's stem is purged, and by whom.
We rejected a poll, since nearly every prefix ends in a slash, and a second entry in every purge, which all watchers would see.

**What stays.** At version 4 the check misses an object that was deleted before the history begins. It could read the whole log, but that takes 10 s a gigabyte, so every purge of any key would time out. Nor would it be exact, since a
follower may keep older log. A store cannot erase unasked either: release 0.4.0 would keep the values, and a catch-up would bring them back. The upgrade's steps therefore say to purge objects again.
That has no expected failure, since it needs a cluster at version 4 whose history has been trimmed.

By reading, a follower of `o/` also keeps the chunks if the object is both deleted and purged while the follower's snapshot is under way and moves on.

**Tests.** `a_purge_reaches_the_chunks_of_every_version_of_an_object_and_of_no_other`, `from_version_5_one_row_stands_for_the_purge_of_all_of_an_objects_parts`,
`a_purge_reaches_followers_that_have_a_deleted_objects_chunks_but_not_its_key`, and at version 4 `settings_and_a_rollback_of_an_object_work_and_a_purge_names_the_chunks_that_it_leaves`.
