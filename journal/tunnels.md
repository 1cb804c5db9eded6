# Tunnels: forward packets, and believe no hearsay

**Problem.** We promise that any four connected replicas commit. But four that were linked only as a star or a chain [committed nothing](bugs/chain-of-laggers.md) while one that lagged
heard only others that lagged. A chain that restarted [took 8 s](bugs/chains-are-slow.md), and a long one could take a minute for one append.

**How we knew.** Every exchange had its own way round a missing link: questions were passed on, registers handed back, supporters counted at second hand, roll calls relayed. Each covered
one kind of message, at about one hop in each retry delay. Statuses and outcomes had none, so a far replica did not learn how far the log had come.
When laggers passed that on too, [one misled replica could mislead all](bugs/hearsay-spread-a-false-log.md), and it had to be undone.

**Decision.** Two members without a good link keep a QUIC connection of their own, and their neighbours forward its encrypted packets. All control messages run through it, so
agreement may assume that a connected majority is a full mesh. [Links between replicas](../docs/architecture.md#tunnels) describes it, and the routing is in `crates/core/replica/src/forwarding`.

## What it gave

The longest wait of an append in the player, in milliseconds.

| test | before | after | limit |
|---|--:|--:|--:|
| A chain restarts, and three of its four copy the state | 12,297 | 2,061 | 3,000 |
| A chain whose second replica never ends its copy | unanswered | 4,188 | 12,000 |
| A star whose centre is still fetching old slots | unanswered | 6,621 | 12,000 |
| The appends of a leaf that hears only a replica that copies | 19,143 | 3,541 | 12,000 |
| A chain whose end keeps jumping to a round trip of 6 s | unanswered | 15,806 | 20,000 |

The p99 of `weather` went from 312 to 310, of `lossy` from 277 to 276, of `star` from 495 to 494, and of `chain` from 429 to 438. The longest gap in `star` fell from 226 to 71.
500 fresh seeds passed, and so did 300 as chains and 300 as stars. `crates/quorumline/tests/cluster/tunnels.rs` restarts real processes in both shapes.

## Options

| | why not |
|---|---|
| Sign each status, and let neighbours pass it on | It costs a signature for each status, and covers one kind of message. The handshake and the outcomes would still need their own relays. |
| Seal packets with keys of our own making | That is home-made cryptography. A second QUIC connection needs only an address that is not on the socket. |
| Run the whole link through the tunnel, batches too | In a chain of four, the first link would carry its owner's lane three times. Relays carry it once. The link's estimate would also have to start again at each change of route. |
| Flood every packet | It needs no routes, and no flapping link can mislead it. But it multiplies the statuses by the number of links. |
| Link-state routing | Adverts would be passed on, so they need sequence numbers that survive restarts, and one member could forge another's. A path vector is only ever a neighbour's own word. |
| Routes kept all the time | They would save one round trip to a neighbour. On demand, a healthy cluster sends not a byte, so its timing is what it was. |
| Forwarded packets as bare datagrams | An inner QUIC packet needs 1,200 bytes, which a path of 1,228 cannot wrap. As messages of the link they fit anywhere, and get its error correction. |

**One figure for every bad link.** We first meant to detect cut, slow and crawling links apart, each with a timeout. But the time in which a link would now bring an answer covers all three, and
comparing it with a route's needs no timeout that a slow network could miss. When a replica stops, all delays to it grow alike, and no tunnel opens.

**The strategy keeps two views.** `is_suspected` still means the direct link, since that is what batches need, and so the rules for relays and requests are untouched. *Reachable* is used only for
whether we are connected, who may be first, how far the log has come, and the pace.

**Deleted:** the list of unheard voters in a question, passing questions on, handing answers back, and answering with other disks' registers. Votes for the first proposer still ride in every status (`backers`),
because that shortens the wait on healthy networks too.

## Wrong guesses

- We expected tunnels to cure [a replica behind a neighbour](bugs/behind-a-neighbour.md) whose other links crawl. Those links lead to replicas with no other way, so there is nothing to route around. It is admission's mistake.
- `a_replica_that_hears_only_one_that_copies_answers_its_own_appends` still failed, with an append that was never answered. That append was due 24 ms after the restart, before the process had opened its port, and
  the test's writers do not call again. No fix could have passed it. It now counts from 60 ms after the restart, and still fails on the old code.
- A tunnel first opened as soon as a route looked better. But when a paused replica resumes, its near peers hear it first, so the far ones opened tunnels for a second, just when the wires were fullest.
  A tunnel now waits for one round trip of its route.
- The test of forged grants cuts its victim off from all but a relay of its own. Through that relay, the victim now reached the real member whose key the test was borrowing, and heard two processes under one key.
  The test now pauses that member meanwhile.
