# 130,000 leases that run out together

**The problem.** The aim is that they end within 3 s. The last was 15.8 s late, in the new `cargo xtask scale expiries`, which renews them all within 0.8 s and then leaves them alone.

**The cause.** In each step of 200 ms, a replica looked at the 2,048 leases that were due first. Those included leases that another replica had just ended, and those whose expiry was under way. So seven replicas were no
faster than one, and across regions, where a commit outlasts a step, they were slower still and each proposed the same ones.

| option | verdict |
|---|---|
| Eight times as many in a step | Across regions all seven would propose all of them: 910,000 commands. |
| One command that ends many leases | A new format, and applying is the cost, not the commands: 4.7 µs a lease, and 2 more for the checkpoint. |
| Divide the leases among the members by their IDs | A dead replica's share then needs a rule for taking it over. |
| **Each replica begins at a random one of the overdue leases, and counts only what it proposes** | Chosen. Replicas need not know of each other. A lease gets 1.1 to 1.4 expiries, of which the repeats are void. |

Short leases still go first, and if one step can end all that are due, the order is as before. No timer changed, so nothing can end earlier.

**How many in a step.** With 4,096 (`46cb628f`) the model ends them in 1.6 to 2 s. But seven replicas then offer 143,000 a second, which is two thirds of the thread that applies, and other services wait behind them. So it stays 2,048.
And since expiries under way no longer hold the next ones back, steps that are open at once share that number. Otherwise a slow store would be given 32 steps' worth.

The model in the unit test, where all replicas step at the same moment:

| replicas | a commit takes up to | the last ends after |
|--:|--:|--:|
| 7 | 0.4 s | 2.8 s |
| 7 | 0.6 s | 5.2 s |
| 3 | 0.4 s | 5.0 s |
| 4 | 0.6 s | 8.0 s |

Seven real replicas in one room, which shared six cores, once each. The lateness counts from the first renewal, so it includes the 0.8 s of renewing.

| | the last is late by | another service's p99 meanwhile |
|---|--:|--:|
| Before | 15.8 s | 53 ms |
| 4,096 in a step | 3.5 s | 630 ms |
| **2,048** | 3.6 s | 388 ms |

Those six cores were full, since each replica applies every expiry.
On ten quiet cores:

| | the last is late by | another service's p99 meanwhile |
|---|--:|--:|
| Before | 17.1 s | 16 ms |
| 4,096 in a step | 1.6 s | 145 ms |
| **2,048**, three runs | 2.4, 2.5, 2.4 s | 112, 92, 104 ms |

**That is the price:** for those two seconds other services wait 100 ms, where they waited 16 ms for seventeen seconds. Expiries are the replicas' own commands, so admission does not pace them.

**Across regions** (`--across-regions`, once, on 32 quiet cores), none ended early, and the last was 3.3 s late, of which up to 0.9 s is the renewing. The other service, at the best-placed site, had a p99 of 107 ms alone and **140 meanwhile**. That is a third
more, where the aim is a fifth. By reading, two things hold applying up: a slot can have several replicas' 2,048 expiries, at 10 ms for each replica's, and a checkpoint encodes a second's changed rows under the write lock. `565d22f4` spreads a step's expiries over 150 ms,
against the first. It was never timed, so it is only in the history.
