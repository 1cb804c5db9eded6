# The final independent check of 0.4.0

A tester (a model) that wrote none of the product listed the promises again from the rewritten manual, and then checked the frozen build. It worked from the requirements,
the manual, `proto/` and `--help`. It had just [changed the check's own relay and added `bulk`](independent-check-one-harness.md). The product changed once more after that, so [a second tester checked it again](#the-second-final-check).
[The results](../audit/RESULTS.md) have that verdict.

**On the final builds, neither found a loss, or a wrong answer from a node of this release.**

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
| B | The other 88 worlds, once each | 83 passed. The other five follow. |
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

| world | promise | what happened | cause |
|---|---|---|---|
| `upgrade-live` | A32 | Two queries named a position within a request. | **A wrong answer from release 0.3.0**, its bug [224](bugs/224-half-of-a-batch.md). Both came from a follower that had not been upgraded yet. |
| `limit-small-disk-needed` | B7 | Deletes stalled for 40 s while the majority needed a disk that is too small for the keys. | [A limit that the manual states](../docs/operations.md#limits-of-full-disks), as in 0.3.0. The requirements allow no such stall. |
| `containers` | B13 | Nothing was acknowledged for 10.1 s, and the rule allows 10. | Two [waits after a reboot](../docs/operations.md#after-a-reboot) in a row. All seven lost their anchors, which costs 3.2 s. Before that was over, three died and four lost theirs again, which costs 7 s. The first wait is new for a cluster of seven. |
| `torn-disks` | D20 | A folder reached 339 MB, against a bound of 306, just after the retention was lowered. | **Open, and not reproduced:** [1060](bugs/1060-disk-use-passed-its-bound.md). Every other rule held, through 36 losses of power. |
| `limit-small-disk-and-rejoin` | No verdict | Nobody saw 16,710 entries, so most rules could not be applied. | The check's own subscribers fell behind the retention of 16 MB while it wrote 330 MB. |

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

## The second final check

Another tester (a model) that wrote none of the product first [finished the one harness](independent-check-one-harness.md#the-second-step) and [added worlds](independent-check-of-successors.md). It did read the product's
changes, [for a loss](gating-the-simulator.md#read-by-the-independent-tester). C is `09335ee9`. D is `e711449d`, which takes back changes to admission, detours and the clients' choice of replica.
All had the `sim` profile, and the worlds the fresh seed 14821. C's runs had 13 cores, which the whole test suite shared.

| build | run | result |
|---|---|---|
| C | The recorder, twice | No verdict: we gave it a folder that it cannot see, and it started nothing. |
| C | The recorder for 180 s, with no bug excused: 182,677 operations and 141 faults | Pass, and it caught all 20 planted lies. |
| C | The same without writes through etcd's API: 67,221 operations and 112 faults | No breach, but **no verdict**: it "missed" one lie. Judged again, the record has no answer into which that lie fits, so it was never planted. |
| C | 99 worlds, once each: 2.5 million appends and 1,139 faults | 93 passed. [The results](../audit/RESULTS.md#what-did-not-pass) have the other six. All five upgrades from the real 0.3.0 passed. |
| C | 42 more successions, with the seeds from 1 | Pass, [under the rule as it was eased](independent-check-of-successors.md#what-they-found) |
| D | The recorder for 120 s without etcd's writes, and without lies: 91,572 operations and 92 faults | Pass |
| D | `short`, `stalled-disks` and `upgrade-live` | Two passed. **`upgrade-live` failed**, by release 0.3.0's bug 224. |
| D | `bulk` at 50,000 a second, once | Pass: 49,882 a second. Appends took 136 ms at the median, 1,240 at the 99th percentile and 4,243 at most, with the check's retries after 2 s. Seeds ran beside it at low priority. 1,471 attempts got `BUSY`. |

- **`upgrade-live`.** The two answers came from the follower of the whole log, at 6.8 and 53.7 s. It ran 0.3.0 until 14.1 s, and again from 37.3 to 55.1 s.
- **`stalled-disks`** passed on D with the same seed. That does not clear it: the timing differs, and nothing that D takes back concerns the status. We read the status call and found nothing in it that waits for a disk.
- **`copier-is-needed`.** The replica said that it was catching up, but showed no copy of the state. Probably its peers still had its slots, and it fetched those.
- **`containers`** passed. The check now notes a kill when it makes it, which had been the cause of its earlier failure. No limit changed. **Nobody else has read that change.**

### Runs while the check was being changed

All were on two cores, with `86b7a30c` unless it says otherwise. [The successors' runs](independent-check-of-successors.md#what-they-found) are apart.

| run | result |
|---|---|
| `torn-short`, `short`, the four handovers, `archives` and `mirrors-and-proxies` | Pass |
| `torn-lost-track`, twice | It broke D7 by the check's own mistake, and passed once that was mended. |
| `torn-disks` | No verdict: the check crashed after the last episode. |
| The same with two episodes | No verdict, as it must be without floods. It also showed two harmless forgeries. |
| The same, whole, with the seed 2 | Pass. All 36 rules that it needs objected to a forgery. |
| `--lying-disks`, which must fail, twice | We stopped the first after 500 s, stalled. The second, on the second fix of 1180, failed. |
| `busy-trims`, on an author's build with the fix of 1120 | Broke D30: [a follower lagged for good](bugs/1079-a-follower-lagged-on-an-overloaded-host.md). It passed on C. |

## What is left

- `upgrade-live` fails whenever 0.3.0 shows its own bug, and `limit-small-disk-needed` in every run. Their rules were left as strict as they are.
- `copier-is-needed` must make a gap that the peers cannot fill from their slots. `reboots` should record the devices' numbers.
- Nobody but its author has read the world `bulk`, the fold of the torn worlds, or the new worlds.
