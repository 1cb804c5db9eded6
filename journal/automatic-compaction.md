# History that compacts itself

**The problem.** A tester (a model) lowered the quota of history, and had one service overwrite one key. Every other service then got `database space exceeded`, Vault too. Nothing compacted, tenants may not, and `quota show` did not name the writer.

| option | why not |
|---|---|
| The machine compacts when a write reaches the quota | It must spare recent history, and the log's time can jump with a wrong clock. It would need measured time in each stretch, and so a new row format and rule. |
| Drop the oldest history without compacting, as for our own API's writes | etcd's clients would find a revision gone that no compaction covers, and differently at each replica. |
| **Each replica submits an ordinary compaction** | Chosen. The log needs no new rule. A replica samples the revision on its monotonic clock, and never compacts beyond a sample of five minutes ago. |

All replicas decide alike, and the duplicates fail harmlessly, so none has a role to hand over. A replica that has just started compacts nothing for five minutes, and with a retention by age not for that age. etcd's periodic compaction has the same property.
The replicas act at three quarters of the quota, since they look only once a second and refusals begin at seven eighths.

## When five minutes fill the quota

The last eighth used to be divided among all services ([306](bugs/306-admin-used-up-the-purges.md)). Among 20, that refused a busy but harmless one at 12 MB, together with the runaway.

| option, weighed on paper | verdict |
|---|---|
| Refuse only the heaviest, up to the end | The second heaviest could then stop everyone, which is 306 again. |
| Let others go on while the unclaimed shares still fit | That gives them one more share, which is little among many services. |
| Refuse the heaviest from thirteen sixteenths | It takes more from what earlier releases allowed, and leaves the compactor half its margin. |
| **Refuse the heaviest from seven eighths, and divide only the last sixteenth** | Chosen. The others have 125 MB between them, and then their shares. Those are half as large as they were. |
