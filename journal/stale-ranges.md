# Starting etcd's software at a site that is cut off

**The problem.** A tester (a model) restarted Traefik beside a follower that was cut off. It had no routes, although the follower held them all: etcd's
clients read linearizably by default, and Traefik has no setting for that. Consul's agent has `stale-if-error` for this.

`--serve-stale` gives up linearizability, so it is off by default, and takes named prefixes and an age. The rest is about what must never be served.

| hazard | rule |
|---|---|
| A follower that has just started has no source for a moment, and looks cut off | It must have run for 5 s. |
| A lock's or a service's key may have expired meanwhile | No range with a leased key, also beyond its limit. That takes a second pass over the keys. |
| A client wrote through this follower, the link broke before the copy had the write, and the client reads without it. A waiter would find no queue before it. | No revision below the highest in any header of etcd's API. |
| A crash takes the copy back by up to a second | That revision is also in a file. It is written in place and never synced, since after a reboot the copy counts as decades old anyway. |

The third rule nearly defeated the feature. At a site that writes all the time, most outages would begin between an answer and its copy, and nothing would
be served until the link returned. So with the option on, a write's answer waits for the copy. If the link breaks first, the outcome is unknown, and no revision is shown.

A linearizable read is tried first, and the copy is used only once the follower is cut off. Answering from the copy whenever it is fresh enough would be
simpler, and would give stale answers in a healthy cluster.

## Measured

Traefik 3.7.1, started 7 s after the only replica had stopped. One run each, on loopback on an overloaded host.

| its follower | its route answers |
|---|---|
| Without the option | Never: 404 for as long as we tried |
| With it | After 0.8 s |
| With it, and killed and restarted together with Traefik | After 5.5 s |

A range of two keys took `etcdctl` 32 ms, against 25 for a serializable one. One of 100,000 keys took 1.6 s, against 1.0.

## What is left

- After a reboot the follower cannot tell its copy's age, and serves nothing this way. An operator may prefer to trust the wall clock.
- The units and manifests in `deploy/edge` have run only as commands, and not under systemd or Kubernetes.
- Traefik is not among the suites of CI.
