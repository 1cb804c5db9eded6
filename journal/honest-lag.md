# What a subscriber is told about its lag

## The problem

`head - position` was wrong in both directions.

- A replica that was cut off sent `head == position` every second for ever, while the log went on without it. So did one whose store trailed its peers'.
- The libraries dropped responses without entries. On a quiet prefix, `head` less the last event's position read 270,000 for a subscriber that was current, and a restart from that position got `TRIMMED`.

## A replica that is cut off

| option | verdict |
|---|---|
| `staleness_ms` from the time of the last heartbeat | That field is a promise, and a heartbeat proves nothing about what was acknowledged elsewhere. |
| `staleness_ms` from periodic barriers, as a follower has it | Sound, but an idle cluster would sync on every disk for ever. And a subscriber that does not know the field is still misled. |
| End every stream as soon as the majority is lost | A service that starts during an outage would get no snapshot, and each spike of delay would cost every subscription its window. |
| **After 5 s, send what there is and then end the stream in place of a heartbeat** | Chosen. Every existing client handles `UNAVAILABLE`, and one behind a balancer gets another replica. |

The 5 s are counted on the service's clock from the last status that was connected, so a stuck consensus loop counts as a cut. The first empty response after a snapshot is still sent, since it marks the snapshot's end.
Followers' feeds are exempt: they measure their staleness by barriers. The cost is that, while no majority exists anywhere, each library subscription asks again about twice a second, where it used to get one heartbeat a second.

A replica that trails its peers now sends their position as `peers_head`. Raising `head` itself would have been simpler, but `head` counts as seen by the session, and that replica would then refuse the client's stale reads.
The first version took that position from the pulse, which has it only while the replica is catching up. But up to 16 MiB may wait for a store that still counts as current. It is now sent whenever a peer has reported more.
Peers report once a second, so the figure can understate the lag by that much. The first test of this never made a store lag: a store applies in memory, so a slow disk holds it back only once that memory is full.

## Hearing a majority proves nothing

The independent check then found replicas that claimed a lag of 0 while they lacked entries acknowledged up to 22 s earlier (`reboots`, seed 27311). Its record has 17 claims that were over 10 s stale,
at five replicas, all within seconds of a start during a storm of reboots.

We first blamed the 5 s, which begin anew at each start. That is part of it, but the rule itself was wrong. It took a replica for current if it heard a majority and no peer had reported more.
Peers report how far their stores are synced. After a power loss, the last second of acknowledged entries is in no store, only in votes, until the slots are decided again. Nobody reports more, and everybody lacks them.

| option | verdict |
|---|---|
| No grace at a start | Still wrong from the moment that a majority is heard until the open slots are decided. |
| Also require that no slot is open | An open slot may be known only to a peer. Under load one is always open. |
| Barriers all the time | No subscriber would wait for the first. But an overdue barrier writes to the log, so an idle cluster would write whenever its host is slow. |
| End the stream whenever a barrier is late | On a network whose round trip is over 2.5 s, a subscription from "now" would never begin. |
| A flag in the response | Programs that compute `head - position` would go on reading 0. |
| **A barrier each second while there are subscribers, and otherwise a head that is one too high** | Chosen. |

Barriers were rejected above because they synced every disk. Since [reads skip the log](quorum-reads.md), one costs a packet to each peer and back. It is the proof that a linearizable read rests on, so
there is no second rule to get wrong. The 5 s without a majority now only decide when a stream ends. The first subscriber of a replica that has passed no barrier for 5 s waits one round trip for its first response. An append pays nothing.

The same mistake, "nothing says that we are behind", was looked for elsewhere:

| where | found |
|---|---|
| A follower's subscribers | The lag was 0 while the follower was cut off or behind, and only `staleness_ms` told. It now follows the same rule, and names its source's position. |
| The libraries' `lag()` | It was 0 before the first response, and stayed 0 through an outage. It is now at least 1 then. They no longer keep the highest `peers_head`, since that may be a guess. |
| `followers_staleness_max_seconds` | It left out a follower with no copy yet. That now counts as infinite, as in the follower's own metric. |
| `/readyz`, `serving`, `status` | They say that calls can be answered, and how far each replica is behind the furthest. None says that a stale read is fresh. Unchanged. |
| etcd's progress notifications | They say that all events up to a revision have been sent, which is true at any replica. As in etcd, they do not say that this revision is the newest. Unchanged. |

Tests: `after_a_reboot_no_subscriber_is_told_that_it_is_current_before_a_majority_has_confirmed_it`, and `a_lag_that_nobody_knows_is_not_zero` in all three languages.

## A quiet prefix

| option | verdict |
|---|---|
| A new kind of event | The Rust example matches every kind, so programs like it would not compile. |
| Empty events by default | All three libraries document "at least one entry", and `entries[0]` would fail. |
| **Accessors that are always right, and empty events on request** | Chosen. etcd's progress notifications are on request too. |

Rust's `position()` already moved on a quiet prefix, but ran ahead of the events: after `SnapshotEnd` it could include entries that were still queued, so saving it there could skip them. It now moves as events are handed over.
`silence()` exists because a library waits through an outage, with the lag that it last heard.

## Server-sent events

A snapshot's first event has `"begin": true`. A separate event would have reached programs that parse every `data:` line and expect `entries`.
Answering `TRIMMED` with a fresh snapshot, as the libraries do, was rejected: a program that does not know `begin` would keep deleted keys.

A transient refusal is a 200 with an `error` event only if the caller accepts `text/event-stream`, as every `EventSource` does. `curl --retry` still sees the 503.

None of this is on an append's path, except for two fields in the replica's status. The options were weighed by reasoning, and only the chosen ones were built.
