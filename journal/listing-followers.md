# Listing the followers

**Problem.** The cluster does not know its followers, and most of them never talk to a replica. An operator could not see which lag, or which still run the old release before `raise-version`.

| option | |
|---|---|
| Each follower writes a key with a time to live | It needs a right to write, and 1,000 followers would add 500 entries a second to the log. The list would stop just when the cluster does. |
| A source lists its subscriptions, and the command walks the tree | The operator's machine must reach every hub. A source knows what it has sent, and not how stale the follower is. |
| Prometheus alone | It works, and the alerts use it, but only where every follower can be scraped. |
| Reports that travel up the tree | Chosen. |

Only the last was built. Every 2 s a follower sends its source its own row, and the rows that have arrived since. The report is a field of a stale get, so it has the failover and the fair shares of any call, and
the feed is untouched. A row takes under 100 bytes, so 1,000 followers send the replicas at most 50 kB a second in all. Replicas do not exchange rows: the command asks each.

**Bounds.** A table has 4,096 rows, with texts of 128 bytes. When it is full, silent rows go first, and then those of whoever has reported the most. A row ends after eight links, so it does not go round a circle for ever.

**Tried.** A unit test has 1,000 followers in two tiers. With 300 real ones below ten hubs and three replicas, on a badly overloaded machine, all 300 were listed, and one that was killed came first as `silent`.

**Weakness.** A follower that is cut off cannot report, and a restart of its last replica forgets it. So the list shows lag, and is no inventory. [It has since become one](waiting-for-followers.md).
