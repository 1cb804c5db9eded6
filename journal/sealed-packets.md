# Sealed packets beside QUIC

**Problem.** The `core` thread took 10.8 µs for each append of `weather-50k` and 7 when saturated, where it was full at 130,000 appends a second. [Two threads](one-core-thread.md) had reached 160,000.

## Where the time went

A profile with call stacks (`perf record -e cpu-clock --call-graph dwarf`) of the seven `core` threads, under callers that batch. The host was overloaded, so turns were long and caches cold.

| part | share of the thread |
|---|--:|
| QUIC: routing, decoding, building and tracking packets | 27% |
| Of that, the cipher | 4% |
| The kernel's sends and receives | 8% |
| Links: unpacking, packing, repairs | 20% |
| Agreement and strategy: the tick, and peers' messages | 22% |
| Giving slots to the store | 3% |

For each packet QUIC makes two allocations at the receiver, a record in a B-tree at the sender, a second block of AES for the header, and sets its timers again. The links already number, acknowledge and resend each
symbol. Nothing else in the profile was as large, and no single function of ours had 2%.

## The options

| option | verdict |
|---|---|
| Give QUIC one allocation for each burst | Not built. It would save the allocations, about 4% of the thread. The records and timers are inside the library. |
| A second thread that encrypts and sends when `core` is nearly full | Not built. It lifts the highest rate, but adds to the cost, and brings back the queue that was just deleted. |
| Replace QUIC after its handshake | Not built. We would need our own proof of being heard, search for the MTU, and change of address. |
| **Seal most datagrams ourselves, and leave samples to QUIC** | Chosen. All of those stay QUIC's, and so does the queue for a full socket. The new cryptography is one file. |

[The first entry on the links](peer-links.md) rejected this as home-made cryptography for 1% of the bytes. It is still our own construction, though of standard parts, and nobody else has reviewed it yet.
QUIC's datagrams and the window for late packets stay, for release 0.3.0 and for tunnels. So this adds a path, and deletes none.

| question | answer |
|---|---|
| Who may seal? | Both ends offer `quorumline-sealed/vN` before `quorumline-live/vN`. TLS protects that choice. It needs no cluster version, so a rollback is only a new connection. |
| Keys | TLS exports a secret for each direction. HKDF gives a key for every 2²² packets, half of what QUIC allows. A packet's number names its key, so a change needs no message, and survives any loss. |
| Nonces | The packet's number, of 40 bits. When those run out, QUIC carries everything. |
| Replays | The window of 32,768 packets that late QUIC packets already had. Only an authentic packet moves it. |
| Revocation | The keys belong to the connection, and end with it. |
| Which packets are sealed? | Those whose first two bits are zero. The peer port no longer lets peers clear QUIC's fixed bit. Until now half of all packets had it clear, so no path that worked should drop these. |
| Whose are they? | 22 bits derived from the secret. If two connections of one port get the same, the later is closed. |
| Amplification | Sealed packets go only to the address that the handshake proved. |
| A peer that is not a member | Its sealed packets are opened, since it may be a new member, and then wait in the same slow queue. |

A packet adds 26 bytes to a datagram, as QUIC's did. What is lost: packet numbers are not hidden, and forged packets are not counted. One key allows about 2⁵² tries.

The datagrams of one burst share an allocation. So the unpacker copies the pieces of a message once a later one has begun, or 8,192 waiting pieces could pin 64 KiB each.

## The samples

The first rule gave QUIC the end of one large burst in every 25 ms. That made a fall of the MTU last longer. These are of `shrinking-mtu` at 500 appends a second, on three cores:

| | p99, ms | longest gap, ms |
|---|--:|--:|
| QUIC alone | 579, 653, 577 | 168, 191, 137 |
| A large sample every 25 ms | 965 | 686 |
| **Every 10 ms, each followed by a small packet** | 706, 674 | 175, 155 |

QUIC wants four separate losses of large packets, and counts consecutive numbers as one. With all small datagrams sealed, nothing separated the large samples. The fall still costs about 90 ms more than it did.
Likewise a peer's new address is learnt from its next sample, so up to 250 ms later than before.

## What it gained

Three replicas 130 to 150 ms apart with 0.1% loss, twelve callers with 700 appends open each, and the lab, all on three cores of a busy host. Runs of 10 s alternated, with the `sim` profile and the data in memory.
Every run kept every promise. `apply` is untouched, and shows the noise.

| | `core`, µs an append | `apply` | appends a second |
|---|--:|--:|--:|
| Before | 9.2, 9.6, 9.4 | 3.6, 4.0, 3.7 | 25,200, 26,600, 26,600 |
| Sealed, with a large sample every 25 ms | 7.8, 7.0, 7.4 | 4.1, 3.6, 3.9 | 26,700, 27,000, 30,300 |
| With samples every 10 ms, and the small changes below | 8.6, 7.0, 7.8 | 4.3, 3.8, 3.9 | 26,600, 31,400, 27,800 |

So the thread is about a fifth cheaper. In the first profile's scenario, with samples every 25 ms, QUIC's share fell from 27% to 8%, and sealing and opening took 12%.
At one append a second nothing changed: two labs at the same time both gave 0.10 cores a replica. At 500 a second one pair of runs differed by 3%.

**The highest rate of seven replicas was not measured again,** since no quiet machine was free. A fifth off would put it at about 160,000, which is only an estimate.

**The small changes show no gain here,** or only made up for the extra samples. They leave simulated histories as they were, on three seeds and in `lossy`:

- Pricing a slot reads its commands in place, where it built a counted reference for each. That had been 2% of the thread.
- Admission finds a command by `ByTicket`, and not in a B-tree.
- Two searches of a lane are skipped or shared, and a turn's lists of inputs begin at their usual size.

## The roofline is cold memory

We had put the roofline at 2.5 µs, from hot copies and the cipher. A small program on the same busy host, with 180 MB in buffers of 12 to 16 KB, gave these times. Each cell is the range of three passes.

| ns for each KB | 4 KiB pages | huge pages |
|---|--:|--:|
| xxh3 of a hot buffer | 41 to 90 | 35 to 96 |
| xxh3 of a cold one | 382 to 725 | 211 to 491 |
| The same, prefetching the next buffer | 311 to 632 | 240 to 526 |
| Copying into a new buffer | 275 to 535 | 160 to 427 |

So one pass over cold memory costs as much as encrypting and decrypting together, and prefetching hardly helps. `core` makes about four for each byte: into the kept symbols of six links, out of the
socket, into the message, and for the log's checksum, long after the batch arrived. Huge pages may save a third of that, but [they doubled the memory](catch-up.md), and the lab could not tell on this host.

## Wrong guesses

- *The cipher matters.* It was 4% of the thread. The machinery around it was five times that.
- *`examples/cpu.rs` would show the gain.* Its relay sends packet by packet, and its threads wake for each. It gave 0.64 to 0.68 cores with sealing, and 0.61 to 0.65 without, when a fifth less was sent.
- *QUIC's acknowledgements are much of a light load.* At one append a second the thread runs cold code, in about 430 turns a second. Planning and ticking are half of that, and QUIC, now, 6%.
- *A flow rule keeps `sustained` from its target.* The player, which has no processors, answers its 150,000 a second with a p99 of 271 ms over 5 s.

## What is left

- **Measure `saturated`, `sustained` and `steady` on a quiet machine,** against `7c58a1b4`. Try `MIMALLOC_ALLOW_THP=1` and `MIMALLOC_PURGE_DELAY=-1` in the same series, and watch the memory.
- **Have someone else review `sealed/packet.rs`,** which now has a fuzz target, and a test of two names that collide. No test fills the socket's buffer, which loopback never does, or moves a peer's address while it seals.
- **250,000 a second needs about 3.8 µs.** In the player at 100,000 a second no part of the logic has a fifth. The largest single pieces are unpacking (8%), repairs (6%), the checksum (5%), the walk to the tip (4%) and packing (4%).
  - Hash each batch when it arrives, and sum those hashes. That changes the checksum, so it needs a switch at an agreed slot.
  - Keep the messages for resending, and not their symbols. Packing could then use one hot buffer.
  - A link that has seen no loss still sends one repair in 32. That is 3% of the bytes, too.
- **Light loads need fewer turns,** not cheaper ones: a replica takes 0.10 to 0.14 cores at one append a second, against a target of 0.05. A turn that has only taken a repair or a report could skip the plan. That changes histories.
- **Bytes.** In the player, calm seconds of `weather-50k` send 6.96 bytes for a byte of values. A spike adds 0.3 to 0.6, since the late link goes on sending a lane that a relay sends too. The pause and the power loss were not played.
