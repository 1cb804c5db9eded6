# 985: A proxy turned a command away just after a succession

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md). It is open.

**How it showed.** `quorumline lock --timeout 2m` began at a proxy just after the successor's first write. In both runs it failed, with "no replica could be reached" and
"this replica is a follower that is still making its first copy". Later commands worked, and clients that were already running carried on.

**Cause**, inferred. A proxy starts its service again when it goes over, and has no source for about a second. The command gives up early if it has never been served. The message is wrong too, since a proxy makes no copy.

**Fix.** None yet. There is no test.
