# 4232: A right that a successor revoked can return in a restore

**Open**, and wider than [4110](4110-a-successors-start-is-not-in-the-archive.md). **Found by** an independent tester (a model), who tried to break the fixes of 3014 and 3015. It was found too late for an expected failure.

**How it showed.** A restore went to a point that a successor from a single backup had given up. A right came back in silence if the successor had granted and revoked it within one piece, or revoked it before its first piece. One that the successor had granted again before its first piece was removed. By its code, release 0.4.0 gets these three right, and has the worse 3014 and 3015.

**Cause.** What a successor has changed is inferred from the differences between its pieces. The seeds' oracle had been loosened to spare just these cases, so they hid a broken promise.

**A fix that is left to try.** Let pieces record removals, as they do purges, and make the oracle strict again. Until then, compare `rights list` after such a restore with the successor's.
