# A read ended at one node that lacked the data, while another had it

`read --prefix` without `--from` said "no longer kept" in 3 runs of 12 on an idle cluster. And a client that knew a follower and every replica got `INVALID` for a key outside the follower's prefixes.

Both answers are true of one node, and the routers took them for the cluster's. Replicas trim at different times, and a follower may keep far less.
In the first case a pulse is late, the favourite changes, and the next page goes to a replica whose log begins later.
To confirm that, we gave three replicas logs that began at 1, 72,756 and 72,756, and paused the first for 120 ms in every 320. Taking turns on a busy machine, the old CLI failed in 13 of 150 scans and the new one in none.
Without the pauses, neither failed in 30.
`what_a_follower_lacks_is_read_from_a_replica` makes two nodes differ on purpose, in all three languages.

| option | verdict |
|---|---|
| Pin the CLI's scan to one replica | Loses failover, and leaves the libraries as they were. |
| Go on from `first_position` | Leaves a silent gap, once anything has been printed. The CLI does it only before that. |
| Have the follower say `UNAVAILABLE` | A client with only that follower would wait 20 s for an error that is certain. |
| **Ask the other nodes first** | Chosen, for calls and subscriptions. |

The first draft asked only replicas that were serving. That misses the very replica that the call has just left for one late pulse, so one that is silent but not gone counts too.

A read that is trimmed everywhere now costs one attempt at each replica before it fails. The router does not remember a follower's prefixes, so each read outside them costs one extra local round trip.
A subscription that passes over its favourite takes the first usable address, which need not be the nearest.
A read from "the first that is kept" still begins wherever the first replica to answer has its first entry.
