# 3001: Replicas named different purges for one entry

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A key was purged twice while a replica was stopped. That replica gave the second purge as the first value's `purged_by`, and the others the first, for good.

**Cause.** A store wrote the latest purge that it knew when it came to erase the value.

**Fix.** An erased entry names the first purge after it. A pass reads the newest segments first, so it has met that purge's own entry by then. If a backfill brings such an entry later, the pass reads the older segments again
and corrects them. A store that no longer has the first purge's entry, because it was trimmed, names the next that it knows.

**Rejected.** Always naming the latest purge. By rewriting, every purge of a key that is rotated often would rewrite the whole log. On reading, there are a dozen paths, and a transfer would wait for purges that keep coming.

**Cost.** A segment that has an entry of a purged key is read once more, from the page cache. A pass remembers one position for each segment and each key that was purged again.

**Test.** `an_erased_entry_names_the_first_purge_after_it_whenever_the_store_did_the_work`.
