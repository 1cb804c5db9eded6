# History that compacts itself

**The problem.** A tester (a model) lowered the quota of history, and had one service overwrite one key. Every other service then got `database space exceeded`, Vault too. Nothing compacted, tenants may not, and `quota show` did not name the writer.

| option | why not |
|---|---|
| The machine compacts when a write reaches the quota | It must spare recent history, and the log's time can jump with a wrong clock. It would need measured time in each stretch, and so a new row format and rule. |
| Drop the oldest history without compacting, as for our own API's writes | etcd's clients would find a revision gone that no compaction covers, and differently at each replica. |
| **Each replica submits an ordinary compaction** | Chosen. The log needs no new rule. A replica samples the revision on its monotonic clock, and never compacts beyond a sample of five minutes ago. |

All replicas decide alike, and the duplicates fail harmlessly, so none has a role to hand over. A replica that has just started compacts nothing for five minutes, and with a retention by age not for that age. etcd's periodic compaction has the same property.
The replicas act at three quarters of the quota, since they look only once a second and refusals begin at seven eighths.

**Not done: refusing only the heaviest writer** when five minutes fill the quota. The last eighth is already divided among the services, so that each can write its share whatever the others do. Letting all but the heaviest go on would let the second heaviest use up those shares.
So every service that has replaced more than its share is refused there, as before.
