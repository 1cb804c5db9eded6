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

