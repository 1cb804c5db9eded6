# Clients follow the members

## The problem

A client used only the addresses that it was given. Replace a cluster's members one at a time, as moving it to new hosts does, and every running client ends with none,
although the cluster never stopped. The conformance test `a_client_outlives_every_member_that_it_was_given` does that.

## Options

None of the first three was built. They were rejected for what they break.

| option | why not, or why |
|---|---|
| Use every member, as etcd's `AutoSync` does | It discards proxies, followers and tunnels, and sends a client that was meant to stay at its site across the world. So it must be off by default, and then it helps nobody. The three routers also have a fixed number of replicas, which their majority rule counts. |
| Poll `Cluster.Members` | That is a linearizable read for each of thousands of clients, and Go and Python would need the operator's messages. |
| Replace any address that is down and not a member's | A follower or a load balancer that restarts would be lost for good. |
| **Replace an address that was seen as a member's and no longer is, by a member that was added since** | It changes only addresses that can never answer again, so it can be on for everyone. The routers do not change. |

The replica sends the list in a pipeline's first response, and again when its version has grown. Each other response pays for one look at that version.

## What it does not do

- A client does not grow with the cluster: from three members to seven, it still uses three.
- A client that starts with an address that was removed earlier never learns that this was a member's.
- Followers keep their configured sources, since their status names those by their place in the configuration.
