# 1040: One survivor's older guess overwrote another's newer one

**Found by** an independent tester (a model), on real processes. The author of the fix (another model) found the second way by reading.

**How it showed.** Two of five replicas were far behind, and could not reach each other. Each had voted for different writes to the same keys, and then the other three were lost.
The tester followed the manual: save the furthest with `backup --stale --partial`, and give that file and the other survivor to `restore --succeed`. All six keys ended at an older acknowledged value.

Naming both survivors had the same fault, unless a backup reached further than their stores. The tester's control had such a backup. Without one, three of three runs ended at the older values.

**Cause.** A stale backup has its survivor's guesses applied already, and no longer says in which slots they were. The other survivors' guesses then went on top. And `restore --succeed` takes the furthest
survivor's store as a stale backup, which has had guesses whenever the majority is gone since the second fix of [1075](1075-a-successor-omits-a-laggers-wal.md).

**Fix.**

- `restore --succeed` asks for that store without guesses, and puts all survivors' guesses in order together.
- It refuses a file with guesses if a survivor would add any. Nothing is founded or stopped, and the error says what to do.
- It takes `--partial` itself, so a survivor that is still fetching the older log needs no file.

To keep the order with a file, that would have to carry its WAL's records beside a store without them. That is a new format, which a plain restore and release 0.3.0 would read without those writes.

**Tests.** `one_survivors_older_guess_does_not_overwrite_anothers_newer_one` has both ways, on real processes, and fails with the earlier binary. `a_replica_that_is_backfilling_gives_a_backup_only_when_asked_for_a_partial_one` has `--partial`.
