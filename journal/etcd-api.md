# Serving etcd's API

**The problem.** Nobody rewrites Kubernetes or Patroni to try a new log. [The data model](transactions.md) was built so that etcd's API could be a translation. This entry is about that translation.
[Its watches](etcd-watches.md) have their own. The options that have no numbers were weighed on paper.

## Where it runs

| option | verdict |
|---|---|
| A proxy process that uses our client library | One more hop and one more thing to deploy. It would need the `forward` right to act for its callers, which is what a follower already is. |
| A second port, such as 2379 | A second listener, TLS setup and memory budget, and a new address in every member's record for `MemberList`. |
| **More routes on the client port** | Certificates, fair shares and the guard against web pages apply with no new code. The paths of the two APIs do not meet. |

The crate sees a node through one trait of 15 methods, over our own API's messages. It is a trait object, so that the crate is compiled once and not again inside the server.

## What a stock client does not do

It sends a write once, and takes any error for final. So the node does three things for it.

- **It tries again.** `BUSY`, a follower that is between two sources, and an outcome whose reads are not ready are routine for our own clients. The node retries them for 7 s, etcd's own timeout,
  under one request ID once an attempt may have been applied. Only `request timed out` may follow a write that took effect, so a failure to read a further page of its results is given that error too.
- **It reads its own writes.** A member of etcd has applied whatever it acknowledged. A follower has not, and neither has a replica that got the outcome from a peer. A put followed by a serializable get
  would miss it, and a watch "from now" would report it. Holding the acknowledgement until the copy has it would add the feed's 20 ms to every write, and the feed's failover to the p99.
  So the node remembers the highest position that it acknowledged, and those two calls wait for it, for a second at most.
  That alone let reads go back in the lab, whenever a follower's feed stalled for longer. Refusing all serializable reads until then would take them from everybody for a whole outage.
  So each connection is also a session, and only the writer's reads fail.
- **A follower lists only itself as a member.** Patroni replaces its endpoints with the member list, and would have left the follower for the replicas.

## Following the server, and not its manual

These are in etcd's code and not in its documentation. We do the same, since a program may rest on any of them.

- A sort target with no order reads `limit + 1` keys in key order, and sorts only those.
- A `keys_only` read has no leases, unless it sorts by value.
- The check for duplicate keys takes a `range_end` of `\0` literally. So one revision can put and delete a key, and a watch's previous value must skip the put.
- A comparison with an unknown result holds, and one with an unknown target takes its sides for equal.
- The Lock and Election services drop the codes of errors.

A granted lease could last 366 days, and in etcd 285 years. Cutting the time short is allowed by the API, and would delete the keys of somebody who meant "for ever". So the model's limit was raised.

## A lock that is given up

etcd deletes a waiter's key when its call is cancelled. If the caller has meanwhile asked again with the same lease, the second call finds the key, writes nothing, and is granted the lock, which the delete then frees under it.
In etcd that window is a request's timeout. Here a replica that is cut off commits its lane minutes later.

| option | verdict |
|---|---|
| Never delete | A caller that gave up is granted the lock later, unaware, for as long as its session lives. |
| Delete only while another key is ahead | The same, if the holder leaves while the delete is on its way. |
| **Every call writes its key, and the delete is conditional on that revision** | A repeated call costs one revision more than in etcd. |

The first version still had two holes, both found by going through a test's interleavings. A call that was cancelled before its put was answered left its key. And the old call's put can itself arrive late,
after the new one's, so a call that finds another's write on its key writes again before it succeeds.

## The gateway

`prost-reflect` implements protobuf's JSON from the descriptors, with both spellings of names, both alphabets of base64 and numbers as strings. It costs a second encoding of each message,
and the gateway is still about twice as fast as etcd's under load. Generated serde code would save that, and add a build step.
Tonic's generated servers were left out: one table gives each method both of its paths, and the checks for a certificate, a leader and a shutdown are made once.
