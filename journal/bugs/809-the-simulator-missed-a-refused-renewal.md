# 809: The simulator's model did not count a renewal that was held back

**Found by** our own sweep of the simulator: seed 417093520483, at `6c852e8b`.

**How it showed.** "The expiry of lease 1 is wrong", after a majority had been moved.

**Cause.** The checker, and not the product. After a move, [a refused renewal still restarts its lease's time](../../docs/backups.md#leases-after-a-restore),
so an expiry that was proposed before it is void. The model of holders counted only confirmed renewals, and expected that expiry to delete the key.

**Fix.** The model counts both. It is as strict as before: it now objects if such an expiry does delete the key.

**Cost.** None.

**Test.** That seed passes. The model draws no random numbers, so the seed has the same history up to that expiry.
