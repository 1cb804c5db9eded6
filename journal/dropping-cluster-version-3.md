# Dropping cluster version 3

**Decision.** Release 0.5.0 runs at versions 4 and 5. A cluster at 3 raises to 4 with release 0.4.0, or is migrated while it is stopped,
[in the way that version 2 was](dropping-cluster-version-2.md). A migration now raises straight to 4.

**A trap.** `migrate` left a file `migrated`, and a replica that finds it raises the version unasked. A folder that release 0.4.0 had migrated, and
whose cluster stayed at 3, would have raised its running cluster at the first start of the new binary. The file's name now has the version.

**What went.** `shunned.rs`, which kept batches from a revoked key at version 3; the unscattered sending of large values; the rule by which each
replica's own retention guarded a discard; the second look of keep-alives; unpacked backups; and the check behind `--confirm-retention`. Their tests
went with them. The flag stays, since the command line may talk to replicas of 0.4.0.

**What it costs.** A migration takes the largest `retained_bytes` without that check, so the manual asks for a backup. The tests now build two earlier
releases, since only 0.3.0 can write entries of versions 2 and 3.

**Tests that changed.** Those of old entries reach this release through `migrate`, where they swapped the binary. The move beside the last release is
now at version 4, where a lossy move ends leases. Three tests of agreement had played version 3 without saying so, as the default. At 4 a rebooted disk votes while it waits, but no quorum counts it, so they now assert that it is not counted. For the same reason, a removed member of the test cluster may now be sent the signed lists with its notice. The fixtures `format-7e` and `crash-0.4.0` were written by the real 0.4.0.
