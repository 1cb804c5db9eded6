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
