# 802: The tests' power losses do not reboot (partly open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

**Fixed.** The seeds dropped every rollback of a volume that the anchor would not notice. Since [106](106-anchor-was-not-synced.md) they play them all.

**Open.** `power_loss` in the lab and the player loses unsynced data, but the host does not count as rebooted. So the bounds of the scenarios that use it
never meet the wait of 7 s. A separate fault, `reboot`, does that, but the search for bad schedules does not draw it.

No fix was tried for those, and no test shows them.
