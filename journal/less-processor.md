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
