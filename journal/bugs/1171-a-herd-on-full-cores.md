# 1171: Writers that all reconnect at once wait for minutes, or get `ID_TOO_OLD`

**Open.** Found by the first runs of the last phase of `cargo xtask scale writers`. It kills a replica and every follower, starts the followers again, and has every writer append at that moment. There is no test that is expected to fail: the small form has 200 writers, which are served in 0.7 s.

**How it showed.** The aim is 100,000 within 10 s. In every run the writers, the followers and seven replicas shared the same cores.

| writers | cores | result |
|--:|---|---|
| 112,000, three times, once across regions | 32, with nothing else | **Failed,** about 90 s after the kill, with 26 cores busy on average. We lost the messages of two runs. In the third, 3,129 writers got `ID_TOO_OLD`, and none any other error. |
| 14,000, twice | 4, shared with a build or with tests | Every answer right, but half were served only after 73 and 41 s, and all after **104 and 65 s** |

**The refusals,** by reading. A client takes a new identity once the log has grown by 25,000 entries since its last call, so in such a crowd every append has one, and the table of 168,000 is always full. It forgets the oldest client *of the source
that has the most*, which holds each of the 13 sources to 12,900. But 22,400 writers call the replicas directly. So their rush evicts identities that were born in the same rush, and that raises the whole service's watermark past every append that
still waits. The refusal is safe, but its outcome is unknown. If that is right, the manual's advice of 1.5 times the writers is too little, and `--clients` of the busiest source's writers times the number of sources would avoid it. We did not try that. A cure
would forget the client that was *born* first unless one source floods, which is a new rule.

**The wait.** This is what we saw in a third run of 14,000, which got under a third of its four cores:

- The writers' processes were the limit. Each has 5,000 clients on two threads, and 24 s after the kill they had yet to close 2,400 of the dead connections. One follower had taken 962 new ones by 33 s, and 937 were still open, so it had wasted next to no handshake.
- The fifth of the writers that know all seven replicas made that worse. Once their calls were late they dialled every replica, and held 15,500 connections where they had held 8,400. They also hung up and dialled again: one replica took 940 in 25 s, and gained 120.

**Its likely cause,** which is not proved. A reconnection costs about a millisecond of processor time at both ends together, so 112,000 of them are 4 s of the whole machine, and those that dial all seven add as much again. But a client gives up a handshake, or a silent
connection, after 4 s. So once the work passes that, the clients make more of it.

**What it would take.** First, writers on machines of their own (`--replicas`), to tell the nodes' share from the test's. One process here may open only 20,000 files, so 100,000 on one node cannot be played either. Then either a port that finishes the handshakes
that it has begun before it begins more, or clients that do not dial every replica while the one that they use says that it is overloaded.

## In release 0.5.0: the refusals

**The refusals are fixed,** from cluster version 5 on. The wait is still open.

An independent tester (a model) confirmed the reading without any overload. With 49,000 old clients behind nine followers, the last 1,999 of a rush of 7,000 at the replica got `ID_TOO_OLD`: those beyond a tenth of the table.

| option | verdict |
|---|---|
| Evict the client that was born first | A follower that floods in a service's name could then evict every ID that came another way. Rejected on paper. |
| A watermark for each source | A retry may come through any source, so it would be applied twice. Rejected on paper. |
| **Reserve only a quarter of a service's entries for its sources, in equal shares, and evict the least recently written of the rest** | Chosen. A rush can take three quarters of the table, which covers the manual's 1.5 times. |

Outcomes had the same mistake, and follow the same rule.

**Cost.** A flooding follower leaves each other source a quarter of what it did, and always its latest client.

**Tests.** `a_rush_at_one_source_evicts_the_idle_clients_of_the_others_and_not_its_own` and `a_busy_source_has_the_room_for_outcomes_that_idle_ones_once_used`.
