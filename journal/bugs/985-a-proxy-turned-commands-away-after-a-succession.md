# 985: A proxy turned a command away just after a succession

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md).

**How it showed.** `quorumline lock --timeout 2m` began at a proxy just after the successor's first write. In both runs it failed, with "no replica could be reached" and
"this replica is a follower that is still making its first copy". Later commands worked, and clients that were already running carried on.

**Cause.** A proxy starts its service again when it goes over, and refuses pipelines until a source has served it. The command gave up once each address had failed once, which is meant
for a mistyped address. It did not tell a closed port from a node that answers "not yet". Any proxy or empty follower that had just started had the same effect.

**Fix.** The command waits, for up to `--timeout`, while some node answers `UNAVAILABLE`. A closed port, another history or another authority still fail at once, and so does `status`.
A proxy no longer says that it is making a copy.

**Test.** `a_command_waits_for_a_proxy_that_no_source_has_served_yet`.
