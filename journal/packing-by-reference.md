# Fewer passes over each byte, and a second thread only when `core` is full

**The problem.** At the highest rate `core` took 4.3 to 5 µs an append, so it was full at about 200,000 a second. The target is 250,000, and then 365,000.

**The result.** `core` no longer limits the rate. It does a tenth less work, and passes on as much of the rest as keeps it at three quarters of a core. **The rate rose by only 5%,** since `apply` was next in line,
and **a replica at 50,000 a second costs what it did.** So these changes alone miss all three targets.

## The passes over a value

For each append a replica sends 6/7 of a value, and receives as much. *Cold* memory was last touched a round trip ago, or is newly allocated. It costs 0.5 µs a KiB, against 0.05 for hot.
The shares are of `core`, in profiles with call stacks of `saturated` on 16 cores. The profile *after* has no second thread, and is a tenth smaller.

| pass | memory | before | after | |
|---|---|--:|--:|---|
| Commands into a batch (1/7 of the bytes) | cold | 1.0% | 1.9% | It now hashes too. |
| **Batches into symbols, for each link** | cold | 4.2% | none | A symbol refers to its messages. |
| Repairs, which read each byte twice | hot | under 1.2% | 1.6% | |
| Into the packet | hot | 2.7% | 1.9% | All links read the same bytes. |
| Encrypting | hot | 4.6% | 5.8% | |
| The kernel's send and receive | | 8.2% | 11.4% | |
| Decrypting | hot | 4.7% | 6.3% | |
| Out of the socket's buffer | cold | 2.6% | 2.8% | |
| Symbols into their message | cold | 3.6% | 4.4% | |
| **The log's checksum** | was cold | 3.2% | 0.9% | A batch is hashed when it arrives. |
| **The slot's price,** which reads the start of each command | was cold | 5.0% | 1.6% | Likewise. It no longer joins the commands that span two batches. |
| Giving a slot's commands to the store | cold | 3.0% | 4.8% | It now meets the misses that the checksum took. |

The WAL's checksum and write are another thread's.

**The roofline** of `core` with 1.1 KB is about 1.3 µs: the cipher twice (0.5), the kernel in bursts of 20 (0.2), one cold copy into the batch (0.5), and one hot copy and hash (0.1). With `wire` it takes 3.9, which is three times that.

## The changes, and what each gained

| change | its own gain | |
|---|---|---|
| **Symbols by reference** (`flow/src/link/symbol.rs`) | About 4% of `core`. At 50,000 a second a replica's peak fell from 367–374 to 333–340 MiB. | The bytes on the wire are the same, and so is every simulated history. The links still count a symbol's bytes as their own, so their bound has not moved. |
| **Hash and price on arrival** (`agreement/src/batch.rs`) | About 4.5%, net of the misses that moved | At cluster version 5 a batch enters the checksum by its digest. |
| Those two together, timed | 4.1 → 3.7 µs, in one run of each on 16 cores, while the other threads rose by 2% | The two figures above are from the profiles. |
| **The `wire` thread** (`engine/src/peer_port.rs`) | `core` 3.7 → 3.0 µs when it had nearly every turn, and the two together 4.2 | The host was 6% slower in that run. |

**The checksum needs no agreed slot,** as [we had thought](sealed-packets.md#what-is-left). A batch's own format says how it is summed, and all replicas hold the same bytes. Release 0.4.0 cannot read a batch of the new format, so it never sums one.

**The price** needs each command's first bytes, which agreement does not understand. So the replica passes a function, and the batch remembers two sums. A command whose first 48 bytes span two batches is put together when the slot is priced.

**The second thread** had [lost before](less-processor.md#a-second-search-which-found-one-wait-and-no-waste), as one that always ran. Now `core` lends it the whole port for one turn: `wire` sends what that turn has yielded, and reads for the next.
The port has one user at a time, so there is no new lock, no reordering and no queue.

| when to lend | verdict |
|---|---|
| Always (`87d28d83`) | It adds 3 to 9% to a replica at every load. |
| After 2 ms of turns that each outlast a round | On 16 cores, where turns are long because threads wait for a core, it lent nearly every turn. The rate was 130,000 against 140,000 without it. |
| **While `core` has used over three quarters of a core in the last 20 ms** | Chosen. A thread that is starved never gets that much. `wire` takes 0.6 µs at the highest rate, and does not show at 50,000 a second. |

## At full size

`8bd321c7` and `8c1114ea` alternately, on a quiet machine with 32 cores, with the `sim` profile and the data in memory. `saturated` had `window = 3000`, since 1,800 open appends a caller allow only about 250,000 a second.
Every run kept every promise. The host withheld 1.3, 1.1 and 2.0 core-seconds from the pairs of runs before, and 1.4, 0.4 and 0.8 from those after.

| | before | after |
|---|--:|--:|
| `saturated`, 15 s: appends a second | 174,600, 206,400, 203,600 | 214,100, 217,800, 209,900 |
| `core`, µs an append | 4.6, 4.3, 4.4 | 3.3, 3.2, 3.3 |
| `wire` | | 0.6, 0.6, 0.6 |
| `apply` | 3.1, 3.6, 3.7 | 3.6, 3.6, 3.6 |
| A whole replica | 15.5, 13.5, 13.8 | 13.3, 13.0, 13.2 |
| p99, ms | 1,254, 721, 646 | 710, 660, 835 |
| `weather-50k`, its first 10 s: `core`, µs | 8.4, 7.8, 8.0 | 8.1, 7.6, 7.5 |
| A replica's cores | 1.30, 1.19, 1.22 | 1.27, 1.20, 1.19 |
| p99, ms | 291, 289, 289 | 289, 290, 290 |
| p99.9, ms | 358, 303, 305 | 306, 357, 359 |

The first run before was disturbed by something: its WAL took twice as long. Without it the rate gains 4%.

## Wrong guesses

- *With `core` relieved, the rate follows.* The median wait stayed at 370 ms, and `apply` was 77% busy.
- *A lane can be packed once for all links.* Each link has its own control messages between the batches, and its own size of packet. But nothing need be packed at all.
- *With 100 bytes `core` is a limit too.* It takes 1.6 µs there, which allows 600,000 a second. `saturated` with such values gave 244,000 on 16 cores, which is its window over its wait.

## What stands in the way

- **The highest rate.** The port is 37% of the work of `core`, so with every turn lent it should keep about 2.6 µs, and be full at about 380,000 a second. No run has reached that.
  A link takes 64 KiB of its lane in a millisecond, which is about 400,000 a second with seven equal sites.
- **At 50,000 a second the bytes hardly matter.** In a profile at 30,000, all copies, hashes, repairs and the cipher were 11% of `core`. The kernel was 19%, of which sleeping and waking were half. Peers' messages were 9%, the strategy 9%, and the allocator 9%
  in hundreds of places. Only fewer turns would help, and [those cost p99](less-processor.md#the-roofline-and-what-stands-in-the-way).
- **Two cold copies on the way in** are 7%. A repair needs the last 256 symbols, and a message's length is not known until its last piece. A length in the first piece would allow one copy, in a new format.
- **The cipher** is 12%. `ring` uses vectors of 256 bits, and decrypts only in place. `aws-lc-rs` has neither limit, but is a large library in C, and was not tried.
- **Commands that span two batches** are copied again for the store, which is 2.4%. Ending a batch early would spare that, and make about 8% more batches.
- **The lab's links** take 10 µs an append, and were not changed. Three copies are a quarter of that, and the rest is spread over the kernel's calls. Passing a burst as one slice might save a twentieth.
