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
