# Less processor time without a redesign: a guided compiler, and a cheaper trim

**The problem.** A replica took [1.54 cores in `weather-50k`](against-0.3.0.md), against a target of 0.7. **That target is still missed.** The changes here take about 19% off a packaged replica,
compared with the `sim` build of which that figure is. Most of that is the compiler's doing. The last section says what stands in the way of the rest.

## Two builds in one cluster

Six cores of a busy 32-core Xeon were free, and one build's time varied by 20% between runs. So both builds ran in the same cluster at the same moment. The lab's `--binary` was a script that picks one by the replica's name.

Three replicas were 150, 150 and 190 ms apart, with the data on tmpfs and 300 MB retained, so that they trimmed throughout. The two that were compared were each other's mirror image. Each had 57 clients at 5,000 appends a second and one
caller that batches, with the keys, values and reads of `weather-50k`. That made about 28,000 appends a second. Times are each thread's `schedstat` over 12 s. Each pair ran twice, with the sites swapped, and every run kept every promise.

The two orders agree within 0.1 to 4 points for a whole replica. Our first try had three batching callers, of which one site got two, and showed a gain of 7% between identical builds. Swapping the sites gave that away.

## Each change by itself

| change | a replica, in each run | where | kept |
|---|---|---|---|
| `--release` (thin LTO, one unit) in place of `--profile sim` | −4.6%, −4.7% | `core` −6%, `door` −6%, `apply` −4%, the disks' threads nothing | It is what users always had |
| **Profile-guided optimisation**, on top of that | −15.7%, −17.3%; and −16.1% in a run that the host starved | `core` −17%, `door` −15 to −18%, `apply` and `service` −23%, `maintain` −10%. The guided build was also static. | In `cargo xtask package` |
| **A trim parses only what may be live**, and a merge no longer decodes each version | −1.3% in both | `maintain` −15.8% in both: 2.61 → 2.20 µs | Yes |
| A repair's last bytes are multiplied as a vector, and batches are hashed with AVX2 | −0.6%, −0.3% | `core` −2.0%, −0.9%, which is near the noise | Yes |
| Huge pages for the heap | +0.4%, −4.5%, while the host withheld 6 and 12 core-seconds | A third of the page faults, and 51 to 57 MiB more | No. `weather-50k` has only 170 MiB to spare. |
| **All that was kept:** the packaged `2ad44f57` against a `sim` build of `ac593acf` | **−21.0%, −17.7%** | 28.9 and 29.1 µs → 22.8 and 23.9. `wal` and `checkpoint` gained under 3%. | |

The third and fourth rows were timed in one build, and their shares of a replica are computed from their threads. The changes within a row were not timed apart. The last row also has the other commits of that hour. **`weather-50k` itself was not played here,** since it needs 18 cores.

**The trim.** It read each 256 KiB into a new, zeroed buffer, and then split, parsed and looked up every entry, of which most are dead. It now asks the bitmaps once for the segment's candidates. All entries still have their checksums and
their order checked, in one buffer that stays in the cache, but only candidates and deletes are parsed and judged as before. No file changes.

## Where the guidance comes from

| option | verdict |
|---|---|
| **Train in each packaging** | Chosen. The lab plays three short scenarios on an instrumented binary, and the compiler runs again. The counts always match the source and the compiler, and CI, which does not package, pays nothing. |
| Commit the counts, and name them in `.cargo/config.toml` | It would reach `cargo build` too. But they are 25 MB, and name functions by hashes that change with the compiler, the version and the dependencies. A stale file is ignored without a word. `cargo install --git` reads no such configuration. |
| Train with `cargo xtask versus`, which covers TLS and HTTP | Packaging would need Go, Python's clients and etcd. |
| Fat LTO | Not tried. One release build takes 31 core-minutes, and the counts of one setting do not fit another. |

So **`cargo install` and `cargo build --release` do not get this gain.** Packaging takes 62 core-minutes in place of about 31, and its binary differs from one packaging to the next. `--plain` builds as before.
The training has other sites, sizes, skew and faults than any benchmark. It includes etcd's API, leases, followers and trimming, but neither TLS for clients nor HTTP.

We feared that code which the training never reaches would lose, since it is optimised for size. So a plain and a guided lone replica got the same requests over HTTPS in alternation, three times. None cost more:

| processor time, guided against plain | put | get | transaction | listing 1,000 keys | handshake and get |
|---|--:|--:|--:|--:|--:|
| In each run, % | −25, −21, −20 | −16, −17, −15 | −11, −5, −22 | −4, −2, −6 | −5, −5, −5 |

Backups, restores and rebuilds were not compared.

The lab kills its processes, and a killed process writes no counts. LLVM's continuous mode keeps them in a mapped file, but its files were "truncated" for `llvm-profdata`, probably because they lack the values that Rust also profiles.
So the lab got `--graceful-end`.

## Wrong guesses

- *Misses of the TLB are much of the cost in a virtual machine.* Huge pages gained 2% at most. Our first two runs of that measured nothing at all: the lab's own allocator turns them off with `prctl`, and its children inherit that,
  whatever `MIMALLOC_ALLOW_THP` says. Earlier trials under the lab may have had the same fault.
- *`maintain` hides one large waste.* With 2 GB retained it was 40% trimming, 37% merging, 17% rewriting and 5% closing files. About 40% is the kernel's, and no function of ours had over 7%.
- *The door has a few objects that matter.* Its largest pieces are encoding and queueing a response (11%), finishing appends (10%), taking in a request (10%) and decoding it (6%). What could be cut safely was 1 to 3% each, which is under 0.2 µs.

## A second search, which found one wait and no waste

**It saved next to no processor time, and the four targets for a replica's cores stay missed.** Its one real gain was [a lock that kept a busy store from trimming](bugs/1120-a-trim-waited-for-slots.md). No profile of processor
time shows such a wait. Where a thread is half idle and still the limit, sample the stacks at which it sleeps.

The method was the same, with `sim` builds on five cores. *Light* is seven replicas at 2,000 appends a second, three of each build around a first proposer. *Heavy* is three replicas at about 27,000. A change to what
peers send moves both ends' costs, and a small one drowns, so those are shares of `core` in one profile with call stacks, before and after.

| tried | its own gain | verdict |
|---|---|---|
| **The resident size from `/proc/self/statm`**, not `status` | `memory` −24 to −31% in six runs, which is 0.0002 cores | Kept |
| **A link without gaps looks no further for news of them** | Gaps 0.7 → 0.2% of `core`, heavy | Kept |
| A large sample for QUIC every 25 ms and not 10, with gaps acknowledged at once (`9b04c24f`) | QUIC 11.6 → 5.2% of `core` when light, and 4.1 → 2.4% when heavy | **No: it costs the p99.** In 14 s of `shrinking-mtu` at 500 a second that rose from 470, 444 and 522 ms to 554, 544 and 527, and the longest gap from 142, 110 and 268 to 424, 408 and 341. We had expected the prompt acknowledgements to make up for the spacing. |
| A turn that has only a link's repair or report skips the plan (`3f7275a4`) | A replica −5.4 and −5.2% at one append a second, and −5.9 and −3.9% idle. When light, +2.7 and +2.3%, as were the threads that it does not touch. | No. We had guessed 20%. It is 0.006 cores, and changes every simulated history. |
| Packing counts references only after all its copies, and a repair adds four symbols in a pass (`773f5e8d`) | Packing 4.0 → 3.6% of `core` and repairs 2.3 → 2.7%, heavy | No gain. Both seem to wait for memory. |
| The program's code on huge pages, by a preloaded library | A replica −2.8 and +0.1% when light | No. It takes 50 MiB, and needs `unsafe`. |
| A second thread that reads, opens, seals and sends (`87d28d83`) | `core` −19 and −21% when heavy, and −26 and −21% with seven saturated replicas. The whole replica +6, +3, +5 and +9%. | No: see below. |

Near its memory limit a replica returns free pages every second, and we guessed that it then pays for many faults. They were 0.9% of it, against 0.7% with memory to spare.

**Where a fixed cost goes.** At one append a second `core` is 0.11 of 0.115 cores. It wakes 1,000 times a second, for heartbeats and for the repairs and reports that follow them. The strategy's tick is a fifth of the thread, the links' turn 14%,
reading 12% and sending 8%. Idle, it wakes 107 times and takes 0.016 of 0.021 cores. So 0.05 and 0.01 need less than half of the messages, and [slower heartbeats](quiet-turns.md#the-slower-heartbeats-were-reverted) left appends unanswered.
At 5,000 a second, `service` is a third connections that are not at the door, and about a quarter subscribers' pages. No function of ours has 3% of it.

**Why the socket stays on `core`.** By those times a second thread would lift its limit by about 30%. The rate itself was not measured, since that needs 32 cores. But the target is a rate on two cores, and it adds to the total. It would have to start only when `core` is full and cores
are spare, which is one more controller. And `apply`, at 3.9 µs against `core`'s 5.3, would be nearly full by then. A full `core` slows its own clients, while a full store falls behind and makes its peers serve it.

## The roofline, and what stands in the way

A skeleton with the same sockets, encryption and disks, but no protocol, one write and no trimming, takes 0.34 cores at this rate. The second write and the trim's reading and freeing make that an estimated **0.5 cores**. We estimate 1.25 for
the packaged binary, from 1.54 and the gains above. That is 2.5 times the limit.

| what | cores at 50,000 a second | the measurement |
|---|--:|---|
| **Turns and visits, whatever they carry** | 0.37 | `weather-50k` without faults and at 1,000 appends a second, in a plain release under `perf`: `core` 0.21, `door` 0.06, `service` 0.06. A turn takes about 200 µs, of which planning and agreement are 28%, handling peers' messages 18%, and QUIC's samples 11%. |
| **The kernel's pages** | 0.19 | The kernel has 67% of `wal`, 58% of `checkpoint` and 41% of `maintain`. The guided compiler changed the first two by less than 5%. |
| Work for each append, on cold memory | the other 0.9 of a plain release | No function has over 7% of `core` or `apply`, or 10% of `door`, and that is `memmove` in all three. No other has 5%. |

The first two alone are four fifths of the target. Meeting it would leave 3 µs for all the rest of an append, of which applying alone takes 3.4 in the guided build. So no tuning reaches 0.7. It needs all of these:

- **Fewer turns and heartbeats.** Rounds of 2 ms saved a sixth of that thread in a prototype, for about 5 ms at the p99, which has no margin.
- **Files that are reused, or values that are written once.** [The first](the-door-in-step.md#what-was-not-built) needs a new format of the WAL, and [the second](writing-payloads-once.md) one of the store.
- **Rows in place of objects** from the door to the state machine, and [a second path through applying](applying-in-pages.md#what-was-not-kept-or-not-built), which could fork the log.
