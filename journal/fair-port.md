# Charging services, and not connections

**The problem.** [The first bounds](client-port.md) on the client port kept one total, and closed the connection that held the most. That bounded only what
it counted, and an attacker could spread itself over connections that were each smaller than an honest one. Each attack in
`crates/quorumline/tests/fairness` succeeds against `0c7d923`:

| attack | what it takes | at `0c7d923` |
|---|---|---|
| 200 reflection streams that are never read | no certificate | 1,745 MiB, in HTTP/2 buffers that nothing counted |
| 2,000 connections of idle streams | no certificate | An honest put of 500 KB is the largest, and is closed. |
| 4,200 connections with an open stream each | no rights | `root` cannot connect. |
| Stale reads that wait for a position which never comes | no rights | They take every place, and others' reads get `BUSY`. |
| Listings, asked for faster than they can be made | `read` | 1,279 MiB when the test stopped it |
| 4,096 appends of 32 KiB at a time | `write` | A follower refuses everyone else's appends. |

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| A fixed limit for each service | A limit that is safe for 400 services, 0.6 MiB each, is too small for one value. |
| A limit for each address | Many services share a host or a NAT, and one IPv6 host has billions of addresses. |
| Deadlines for idle streams | They would fail honest clients on a slow network, and an attacker just opens new ones. |
| **Charge everything to the service in the certificate, and take from whoever has the most** | Chosen. This is max-min fairness. Nothing is limited until it runs short, and more connections gain a caller nothing. |

[The manual](../docs/security.md#sharing-the-client-port) gives the rule for each resource. HTTP/2 accepts a whole flow-control window whether or not a handler
reads it, and does not say how much it holds. So the port takes everything from it at once, queues it where it is charged, and stops reading the socket instead. That [froze whole connections](bugs/402-one-unread-stream-freezes-its-connection.md), so it now withholds one stream's window.

**What an honest service sees.** It makes 100 appends of 1 KB and 100 stale gets a second at the attacked replica, for 10 s before the attack and 10 s during it.
These are p99s in ms, from `tests/fairness/latency.rs`. The wide area is seven replicas on the network of `scenarios/steady.toml`.

| attack | append, wide area | append, lone replica | stale get, lone replica | peak memory |
|---|---|---|---|---|
| Unread reflection | 118 → 104 | 4.2 → 4.8 | 1.5 → 1.4 | 348 MiB |
| Idle streams | 104 → 103 | 4.7 → 4.3 | 1.5 → 1.9 | 363 MiB |
| Busy connections | 102 → 103 | 4.4 → 4.8 | 1.3 → 1.9 | 241 MiB |
| Unreachable positions | 103 → 103 | 8.7 → 5.0 | 2.3 → 1.4 | 94 MiB |
| Listings | 118 → 176 | 4.7 → 4.5 | 1.4 → 1.3 | 184 MiB |
| Many appends | 104 → 266 | 4.8 → 88 | 1.3 → 1.4 | 463 MiB |

Each is one run, on 32 cores that other work kept at a load average of 25 to 50, and the "before" figures show how much noise that makes.
It is the calmest of three runs in the wide area. In the other two, at load averages of 35 to 90, the p99 of appends under the first five
attacks ranged from 3% below the usual to 32% above it. We have not measured on an idle machine.

Our aim was a p99 within a tenth of the usual. It is missed in these ways:

- Sharing threads protects a caller only while the machine has cores to spare. A flood of listings keeps four store threads and up to two
  service threads busy. At a load average of 80, it took the wide area's median append from 99 to 134 ms.
- A stale get takes so little that half a millisecond is far more than a tenth.
- A caller that may write gets its fair share of the replica's lane and disk, and others' appends queue behind that share.

**A wrong guess.** We took a waiting read to cost nothing but its place. But all of them watched one variable, so every append woke 16,384
hopeless reads, on the thread that was about to answer it. A lone replica's appends went from 2.4 ms to 6.4 at the median, and from 4.8 to 14.1 at p99.
The waiters are now sorted by the position that they want, and the attack no longer shows. No test had noticed, because the tests assert no times.
