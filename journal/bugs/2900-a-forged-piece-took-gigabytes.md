# 2900: A forged piece of 2 kB took gigabytes

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `backups` and `restore` reached 1.6 GiB before they looked at its signature.

**Cause.** A piece was unpacked and parsed while it was read, and its signature comes last.

**Fix.** Every piece is spooled and checked first, snapshots too: in memory up to 64 MiB, and beyond that in a file without a name. `backups` may have no disk, so of a larger piece it checks only the signature over its bytes. Putting the signature first would not have helped the archives that exist.

**Cost.** A restore needs room for the packed snapshot, and no longer imports it while it downloads.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)), and the fuzz target `archives`.
