# 1091: After a purge, a voter drops batches that it needs, and is slow to ask for them again

**Open.** **Found by** seed 730418616698 of release 0.3.0, which we replayed at `f901489a`. No rule of safety was broken. The seed passes on 0.4.0 with another history, but the rules below are unchanged there. There is no test.

**How it shows.** Four of seven replicas are linked as a chain, and all four are current. They commit nothing from second 34.6 until the simulator gives up, in second 103.
So this was a stall of the whole log. We had put it down to a lagger's short history, which was wrong.

**Trace,** from the messages of replica 2, at one end of the chain. Replica 1 has restarted, and left a large command in batches 702 to 736 of its old lane. The other three hold them and propose them, and 2 cannot vote without them.

| second | what 2 does |
|--:|---|
| 28.5 | It asks for its gaps from 727 on, so it has all before that. |
| 32.2 | Batch 727 arrives at last. It now asks again for later ones that it had had, but never for 702 to 726. |
| 35.2 | Agreement's backstop demands everything from 702. Of the 35 batches, 25 arrive. |
| 41.6, 44.1 | It demands everything again, and then the gaps. It now lacks only 702. |
| 46.1, 52.9, 60.2, 63.3, 69.7 | Each time it demands everything again. |

**Cause.** Two rules work against each other. We inferred the drops from these demands and from the code, and did not print them.

- Once the log has had a purge, a replica clears its WAL every 2 s ([311](311-purged-secrets-stayed-in-the-wals.md)). It then drops the batches of an unfinished command, if their owner is gone and their lane has not grown for 2 s (`drop_unheld`). It does so even if its peers hold the whole command.
- The strategy's fetcher remembers up to where it has had a lane (`filled` in `lanes/fetch.rs`), and a drop does not lower that mark. So only the backstop asks for those batches, every 2 to 7 s here.

One lost batch leaves the command unfinished, and the others are mostly dropped before the next demand. This seed loses a fifth of the messages after the links' repairs, so all 35 seldom arrive in time.

**Who meets it.** It takes a purge, a replica that dies while its batches are under way, a gap in them that lasts 2 s, and a majority that needs the voter with that gap. Real links repair most losses,
so we expect the backstop's first demand to end the stall, after some seconds. We have not measured that.

**Cures, neither built.** The fetcher could lower its mark when batches are dropped, and would then fill the gaps within round trips. Or a replica could keep batches that a peer says it holds.

**Workaround.** By our reading, a restart of the voter resets the mark, and any further voter that has the batches ends the stall.
