# One thread for the socket and the turn

**Problem.** In `weather-50k` the `replica` and `transport` threads of 0.3.0 cost 10 and 6.5 µs an append, and at 5,000 a second 59 and 23.
At 20,000 a second, half of `transport` was the kernel, and nearly half of that was waiting and waking. A burst of datagrams passed through three
tasks and a mailbox on its way in, and a burst of more than ten went out through a queue and two tasks. Its time of arrival was the time at which a
task got to it, so a starved process reported its own lateness as a queue on the link.

## The thread

`core` reads the peer port, decrypts, takes the turn, encrypts and sends (`engine/src/rounds.rs`, `transport/src/endpoint/reader.rs`). It sleeps in
`ppoll` on the socket and an `eventfd`, which another thread writes only if `core` is asleep. While it is busy and far from its majority it rests for
up to 1 ms after each turn, as the replica's thread did. Now the socket rests too.

| question | choice | not built |
|---|---|---|
| Who does handshakes? | The `transport` thread, which gets every packet with a long header through a bounded queue. So do the packets of a peer that is not a member, which keeps their rate limit as it was. | All of the port on `core`: 32 handshakes may come at once. A second socket: the handshake and its connection share one port. |
| Who keeps QUIC's timers? | `core`, for members' connections, under one deadline for the port. | Each connection's task, as before: its acknowledgement timer alone wakes it 10 to 40 times a second. |
| Where do datagrams wait when the socket is full? | In QUIC's own queue, of 4 MiB, with a retry after 1 ms. | Dropping them: with Linux's default buffer of 208 KiB, one turn's bursts to six peers would not fit. |
| Arrival times | `SO_TIMESTAMPNS`, which quinn-udp 0.6 passes on. They are the wall clock's, so each is clamped between the last read and now. | |
| `sendmmsg` | No. quinn-udp has none, and each peer's burst is already one call with GSO. | |
| Borrowed turns | Deleted. In one room, datagrams now need no hand-over at all, but a sync and a call each wake `core`. | |

## The links

The bytes on the wire and on the disk are the same as before.

- **Repairs** multiply with two table lookups for each vector (`fearless_simd`, which picks the instructions at run time and needs no `unsafe`). Before, each symbol was added
  once for each set bit of its coefficient, 16 bytes at a time. `reed-solomon-erasure` and `erasure-isa-l` were not tried, since their SIMD paths are C code.
- **A repair cannot be computed once for all peers.** Each link packs its own control messages between the batches, so no two links have the same symbols.
- **Packing** writes each datagram with its prefix, so it is not copied again unless the pacer holds it back.
- **Unpacking** keeps a message's pieces in a vector, and copies them once.
- **A batch** is encoded straight into its buffer, and keeps offsets in place of a counted reference for each command.

That leaves two copies for each peer on the way out (into symbols, and into QUIC's packets), and two on the way in (out of the socket's buffer, and into the message).

## What it gained, and what it cost

The lab on 32 cores, with the data in memory, the `sim` profile and three alternated runs of each binary. *Before* is the parent of "Drive the peer port from the
replica's own thread", and *after* has that commit and the two on the links. The host withheld 2 to 4 core-seconds in each run of `weather-50k`, and under 1 in the others, except for 5.5 in the third `saturated` before.
Every run kept every promise and answered every append. The runs were short, and `weather-50k`'s ended before its pause.

| | before | after | the goal |
|---|--:|--:|--:|
| `weather-50k`, 14 s: µs an append in these threads | 17.0, 17.2, 16.2 | 11.5, 11.7, 11.8 | 7 |
| p99, ms | 370, 422, 368 | 299, 294, 294 | 335 |
| p99.9, ms | 616, 585, 484 | 424, 384, 405 | 750 |
| A replica's cores | 2.14, 1.90, 1.80 | 1.55, 1.57, 1.58 | 0.7 |
| `steady`, 7 s: µs an append in these threads | 78, 85, 77 | 54, 56, 57 | 52 |
| p99, ms | 272, 272, 272 | 271, 271, 271 | |
| `saturated`, 7 s: µs an append in these threads | 8.8, 9.2, 9.1 | 7.1, 7.3, 8.0 | 2.9 |
| **Appends a second** | **157,000, 164,000, 162,000** | **136,000, 130,000, 120,000** | 250,000 |
| p99, ms | 578, 425, 423 | 671, 656, 640 | |
| A replica's cores | 2.93, 2.89, 2.83 | 2.07, 1.97, 1.98 | 2 |
| `one-room` at 200 a second, 4 s: p50, ms | 2.9, 3.3, 3.6 | 3.0, 3.0, 3.3 | |
| µs an append, all threads | 1,555, 1,721, 1,969 | 1,546, 1,455, 1,642 | |

- **The highest rate fell by a fifth.** `core` takes 0.95 to 0.97 cores there, so it is full. [The earlier entry](who-takes-a-turn.md) rejected one thread for this reason. I expected the
  links' savings to make up for it, and they did not. `sustained` needs 150,000 a second, so it is out of reach until `core` is cheaper. It was not run.
- **The p99 at 50,000 a second fell by 70 to 130 ms,** which I had not expected. My guess is the kernel's arrival times, since the old threads' lateness looked like a queue. That is not shown.
- **Borrowed turns are not missed** at this load in one room. A lone caller on a real disk was not timed.
- The three commits were timed together, and not one by one.

## What is left

A replica sends about 0.7 full packets for each append of 1 KB in the cluster, and receives as many. By estimate, encrypting and decrypting them takes 0.5 µs, the kernel about 1 µs, and four
copies under 1 µs. So the roofline is about 2.5 µs, against 7 measured when saturated.

- [Sealed packets](sealed-packets.md) have since taken a fifth off the thread, and that entry has a better roofline.
- **To lift the cap,** either make a packet cheaper, or let another thread encrypt and send while `core` is over about 80% busy. The second is the queue that this change deleted.
- Each received packet still costs two allocations, and a pass through `Links::handle_datagram` that looks up its link several times and adds up all links' memory. A burst could do those once.
- The socket's buffer is now the only queue before `core`. At 50,000 a second, `net.core.rmem_max` of 4 MiB holds under 0.1 s.
- Accepting a handshake signs under the lock of the port's table, so `core` can wait for one signature.
- The player does not run `Rounds`: it still takes turns on a grid of 1 ms. It also still stamps datagrams that reached a stopped process with the time at which it resumed.
- No test fills the socket's send buffer, which loopback never does.
