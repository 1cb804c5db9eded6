# The final independent check of 0.4.0

A tester (a model) that wrote none of the product listed the promises again from the rewritten manual, and then checked the frozen build. It worked from the requirements,
the manual, `proto/` and `--help`. It had just [changed the check's own relay and added `bulk`](independent-check-one-harness.md). [The results](../audit/RESULTS.md) have the verdict.

**It found no loss, and no wrong answer from a node of this release.**

## The manual against the promises

[The list](../audit/ADDITIONS.md#release-040) gained 17 promises, and nine places where this release promises less than the frozen list. The rewrite had dropped no guarantee. It has lost
some figures, such as how often the scrub runs. It overstated three things, which are corrected:

- "A lag of 0 means that you have every entry" is true over plain gRPC only with `peers_head`, which no page named.
- The one order did not except purges, which erase an entry's value.
- The guarantees left out the wait of 3.2 s after a majority has rebooted.

## The runs

All had the `sim` profile. The worlds had the seed 38939. A is `1e91fa99`, from before the freeze, and B is the frozen `d0449176`.

| build | run | result |
|---|---|---|
| B | The recorder for 180 s, with no bug excused: 265,652 operations and 148 faults | Pass |
| B | The same without writes through etcd's API: 238,890 operations and 148 faults | Pass |
| B | `bulk` at 50,000 a second, once | Pass |
| B | The other 88 worlds, once each | 83 passed. [The results](../audit/RESULTS.md#what-did-not-pass) have the other five. |
| `cb95a3e0` | After a fix to backups and restores: `restore`, `large-restore`, `slow-backup`, `power-loss-after-backup`, `backup-keys-and-retire`, `histories`, `upgrade-in-repair`, `tools` and `short`. None uses `--succeed`, which the fix is about. | All nine passed. |
| A | 43 worlds, two or three at a time on five or six cores, at a load average of up to 330 | 39 passed, among them `containers` and `tools`. The other four follow. |
| A | `torn-disks` | No breach, and no verdict. The fold had left a restored cluster without a network, and the check crashed on that. |
| A | `limit-small-disk-needed` | Broke B7 as on B, and D38: a follower answered no linearizable read 90 s after the faults ([1079](bugs/1079-a-follower-lagged-on-an-overloaded-host.md)). |
| A | `limit-follower-folder` | Broke D35 in the same way. |
| A | `limit-small-disk-and-rejoin` | No verdict, as on B |
| A | `torn-disks` with one episode, to try the repaired check | **Broke B7, D20, D26 and D43.** See below. |

The recorder is a second checker that is not in the tree. It runs about 100 clients against three replicas and three followers, with 1 MiB of retention.

`bulk` had no whole second with under 44,000 acknowledgements. Appends took 114 ms at the median, 734 at the 99th percentile and 4,228 at most, with the check's retries after 2 s in place of
a library's. Five attempts got `UNAVAILABLE`, and none `BUSY`. It checked 187,880 gets and 4.3 million listed keys, and every replica had trimmed its log. About half of its 23 cores were busy.

## The failures, as far as they were traced

- **`upgrade-live`.** The two answers came at 9.9 and 43.3 s, from the follower of a prefix. Its log shows that it was first restarted, with the new release, at 47.8 s.
- **`containers`.** All seven were replaced at 25.2 s. At 27.7 s three were killed and four replaced again. They logged "going on without all voters" about 7.5 s later, and the next acknowledgement came at 35.8 s.
  The check samples who is up every 50 ms, and missed the second replacement, so it counted one stall where the four had been up for only 8.1 s. The clients did wait for 10.1 s. The rule is unchanged.
- **`torn-disks` on B** is [1060](bugs/1060-disk-use-passed-its-bound.md).
- **`limit-small-disk-and-rejoin`.** The unseen entries were acknowledged between 21 and 44 s, during the fill. The furthest subscriber was over 4 s behind when it lost its place, at about 10 MB a second and a retention of 16 MB.
- **`torn-disks` with one episode** looked like a loss: two new members had "0 entries", which counted as 333,748 breaches. The check's FUSE server shared five cores with four other jobs, and the lone founder logged waits of 2 s
  for its disk. Its appends stalled, and after a stall the check stops waiting. So it asked the two members 3 s after it had started them, before either had logged a line. With five cores to itself, that story passed on B.

## Wrong guesses

- We expected the worlds to take 700 core-minutes, and began them early on crowded cores. On B they took 335, and about 17 minutes in all. The early runs found the fold's bug, and otherwise only failures of overload.
- The check's share of "stolen" time divides the whole machine's by the cores that it may use, so it printed up to 97%. Ignore that figure under `taskset`.

## What is left

- Archives, successors, mirrors and proxies have no world. Other testers tried them with programs that are not in the tree.
- `upgrade-live` and `limit-small-disk-needed` fail in every full run, for causes that are known. Their rules were left as strict as they are.
- The check should note a kill when it makes it, and not by sampling. The probe of disk use should keep the time and the files of its peak.
- Nobody but its author has read the world `bulk`, or the move of the torn worlds to the common relay.
