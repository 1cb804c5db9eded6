# Loss must not cost a round trip: a sliding-window code

**The problem.** Slots apply in order and need every lane, so one lost packet on any of six links holds up a whole
site. A link carries some 700 packets a second at peak, and a resend takes up to 300 ms. The budget for avoiding that is
about 30% on top of the messages, headers included.

**Options.** All three were built and run over the same packing, on a virtual clock, with independent losses: two million
messages a row, a call every 3 ms with a 200-byte status and batches of up to 8 KiB.

- *None*: a lost message waits for the consensus to ask again.
- *Block*: Reed-Solomon (`reed-solomon-simd`) over blocks that close after 6 or 18 ms, or at 64 symbols. It was told the
  true rate of loss, and sent the fewest repairs that leave 1e-5 of symbols lost.
- *Sliding*: each repair combines the latest 64 symbols. It measures the loss itself.

"Late by" is for the messages that needed a repair. Overhead counts IP, UDP and QUIC headers but not acknowledgements
and reports. CPU is wall time for both ends and the load generator, on a machine busy with other builds.

| MB/s | loss | code | messages lost | late by, ms: mean, p99 | overhead | CPU, ms a MB |
|---|---|---|---|---|---|---|
| 0.8 | 0.1% | none | 1.6e-3 | 0.0, 0 | 6% | 0.5 |
| 0.8 | 0.1% | block, 6 ms | 4.0e-6 | 4.5, 6 | 27% | 1.4 |
| 0.8 | 0.1% | block, 18 ms | 3.0e-6 | 10.7, 18 | 24% | 1.4 |
| 0.8 | 0.1% | sliding | 0.0e0 | 4.6, 6 | 27% | 2.6 |
| 0.8 | 1% | none | 1.6e-2 | 0.0, 0 | 6% | 0.5 |
| 0.8 | 1% | block, 6 ms | 0.0e0 | 4.5, 6 | 66% | 7.0 |
| 0.8 | 1% | block, 18 ms | 8.5e-6 | 10.5, 18 | 34% | 7.6 |
| 0.8 | 1% | sliding | 0.0e0 | 5.2, 18 | 27% | 2.7 |
| 0.8 | 5% | none | 7.8e-2 | 0.0, 0 | 6% | 0.5 |
| 0.8 | 5% | block, 6 ms | 1.3e-5 | 4.5, 6 | 110% | 41.1 |
| 0.8 | 5% | block, 18 ms | 8.5e-6 | 10.5, 18 | 67% | 25.7 |
| 0.8 | 5% | sliding | 0.0e0 | 5.1, 21 | 44% | 4.9 |
| 8 | 0.1% | none | 4.7e-3 | 0.0, 0 | 5% | 0.4 |
| 8 | 0.1% | block, 6 ms | 5.0e-6 | 4.4, 6 | 9% | 1.2 |
| 8 | 0.1% | block, 18 ms | 4.5e-6 | 6.7, 15 | 8% | 1.5 |
| 8 | 0.1% | sliding | 1.0e-6 | 3.9, 9 | 8% | 0.8 |
| 8 | 1% | none | 4.6e-2 | 0.0, 0 | 5% | 0.4 |
| 8 | 1% | block, 6 ms | 8.0e-6 | 4.4, 6 | 15% | 6.1 |
| 8 | 1% | block, 18 ms | 1.5e-5 | 6.7, 15 | 13% | 5.7 |
| 8 | 1% | sliding | 0.0e0 | 3.4, 6 | 16% | 1.9 |
| 8 | 5% | none | 2.1e-1 | 0.0, 0 | 5% | 0.5 |
| 8 | 5% | block, 6 ms | 2.2e-5 | 4.4, 6 | 30% | 14.1 |
| 8 | 5% | block, 18 ms | 1.2e-5 | 6.7, 15 | 27% | 10.2 |
| 8 | 5% | sliding | 0.0e0 | 3.2, 6 | 35% | 6.5 |

The block code is in commit 7fad458: `cargo run --release -p quorumline-transport --example loss`. The example still
measures the sliding window. A zero means none of two million.

**Why the sliding window.** Only it meets the budget at peak load and 1% loss. A block of a few milliseconds holds about
seven packets, and must carry in advance enough repairs for its own worst case: three. A sliding window sends one, and
if two packets were lost the next repair finishes the job; that is its longer p99. At tenfold load blocks are large and
the block code is as good on bytes, and better at 5%. Its CPU figure is mostly the library's fixed cost for each decode,
which is made for far larger blocks. Streams were not built: they would stall for a round trip at each loss, as the
"none" rows do.

**No library.** Ours is about 250 lines. Multiplying by Horner's rule over a coefficient's bits needs only XOR of whole slices,
which the compiler vectorises with no unsafe code. It is still the largest single item in the transport thread's profile:
12 to 22%. Working in register-sized strips made it slower (5.8 s against 4.6 to 5.4 for the whole example). Letting
symbols leave the window after 50 ms instead of the table's 100 cut the example's CPU at 0.8 MB/s from 31 s to 19 s, and
changed no other figure in those rows.

**Wrong guesses.**
- I expected the rate of loss to set the overhead. At peak load the *delay* does: a full-size repair every 9 ms is 21% of
  0.8 MB/s, at 0.1% as at 1%. Only a link that has shown no loss for seconds slows down to one every 16 ms or so.
- The first version timed the next repair from the previous one, not from the first symbol that lacked one. With real
  sockets at 1% loss that sent 1.07 MB for 0.80 MB of messages; now 1.01.

**Not covered.** Bursts of loss longer than the repairs in a window (about five at peak load) fall to the consensus. The
lab draws losses independently, so bursts were not measured.
