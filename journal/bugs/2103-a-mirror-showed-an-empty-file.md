# 2103: A mirror showed an empty file after a power loss

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** `routes/eu` and `routes/eu/fra` were written within one interval. After a power loss, `current` had an empty `routes/eu/%value`.

**Cause.** The first file was noted for syncing by its path. The second key moved it into a new folder at that path, and the folder was synced in its place.

**Fix.** The move notes the new path. We went through the other syncs too. A start now syncs the link before it touches the previous tree, since a killed process may not
have.

**Cost.** One more sync for each new folder of that kind.

**Test.** `a_new_file_is_synced_though_another_key_has_moved_it`.
