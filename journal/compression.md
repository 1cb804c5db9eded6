# Compressing feeds, copies and backups

**The problem.** Feeding 240 sites with the whole log takes forty times the bytes of replication, and nothing was compressed. The
aim was to halve the bytes of configuration, to compress once for all readers, and to spend next to nothing on random values. And no
service may learn another's bytes from a size.

## What the data allows

Before building anything we compressed three sets of values in groups of 1 to 500, in Python, on a busy machine.

- *Kubernetes* is the 716 values (mean 1,453 bytes, mostly protobuf) that kube-apiserver and kube-controller-manager 1.34.3 wrote into a
  real cluster, from their start and from the same workloads in six namespaces. They are shuffled here. Six copies of each workload flatter large groups.
- *Events* is the lab's `values = "json"` in its usual sizes. *Flags* is made-up JSON of 161 bytes.

| share that is left | alone | 4 | 16 | 100 | MB/s alone | MB/s at 100 |
|---|--:|--:|--:|--:|--:|--:|
| Kubernetes, LZ4 | 0.63 | 0.48 | 0.32 | 0.19 | 410 | 729 |
| **Kubernetes, zstd 1** | 0.52 | 0.38 | 0.24 | 0.12 | 112 | 589 |
| Kubernetes, zstd 3 | 0.51 | 0.37 | 0.23 | 0.11 | 104 | 377 |
| Kubernetes, deflate | 0.49 | 0.36 | 0.22 | 0.13 | 34 | 86 |
| Events, LZ4 | 0.43 | 0.33 | 0.29 | 0.28 | 459 | 856 |
| **Events, zstd 1** | 0.31 | 0.21 | 0.17 | 0.16 | 140 | 505 |
| Flags, LZ4 | 1.00 | 0.42 | 0.23 | 0.15 | 169 | 1,566 |
| **Flags, zstd 1** | 0.87 | 0.34 | 0.16 | 0.09 | 34 | 622 |

## Options

| | verdict |
|---|---|
| Each value alone | Our first plan, since it leaks nothing and any selection of entries shares the work. The table ended it: it halves neither Kubernetes nor flags, and is the slowest. |
| gRPC's own compression | Once for each reader, and all services in one context. |
| A running context for each follower and author | The best ratio at low rates. But it is work and hundreds of kB for each reader and author. |
| A fixed dictionary | It would help lone values of the kinds that we thought of, and be a format for ever. Not tried. |
| **One zstd frame for each author in a page, and a table that restores the order** | Chosen, for all four uses. The receiver gets back the very bytes that it used to get, so no decoder changed. |

A *pack* is that table and those frames (`crates/core/pack`). Its size is a sum over authors, plus the lengths, which were visible before.

- **What counts as an author's.** A delete's key may have been chosen by another service, as in a range delete or the end of a lease. So
  deletes are stored as they are, and so are previous values, index files, rows and entries that have no author.
- **What is left open.** Values of *one* service do share a context. If that service writes both secrets and a stranger's text, as
  Kubernetes does, a stranger who also sees the sizes could guess. Secrets that are encrypted first look random, and are left out of every context.
  A rollback or an import by an admin writes many services' values under one name.
- **Random values.** 64 evenly spaced bytes of each entry are counted, and more than 48 different ones mean random. If too little is left
  to save an eighth, zstd is never called, and the bytes go as they did before, uncopied in the case of a feed.

| use | unit | from when |
|---|---|---|
| A follower's feed | The entries that it wants of one page. Followers that want the same share the pack, through a cache of 8 MiB. | If it asks, and is over 5 ms away. A source of 0.3.0 ignores the request. |
| A copy of a store | One reply of about 512 KiB | Cluster version 4 |
| A backup, and an archive's snapshot | 1 MiB of the stream | Cluster version 4, so that 0.3.0 can restore a backup until the raise |
| An archive's log | 1 MiB of commands, by their service | Always, since 0.3.0 has no archives |

A feed is packed by page and not by response, because followers gather for 20 ms each at their own times, and would share no responses.

## What it gains

Real processes, before and after, once each. These are counts of bytes.

| | before | after |
|---|--:|--:|
| What the mean site's two followers and clients receive across the links, at 350 appends of events a second | 7.43 Mbit/s | 2.54 |
| Rebuilding a replica in `scenarios/ci/rebuild.toml` | 35.1 MB | 5.7 |
| A backup of the Kubernetes values | 1,115 kB | 77 |

With random values a rebuild [fills the same wire](rebuilding.md) with the test for randomness in place. We did not time that test alone, nor a follower's or a source's cost for JSON.

In a rolling upgrade from 0.3.0 and back, with JSON, followers of either release were fed by sources of the other, and an emptied replica copied from both. Every answer was right.

## A wrong turn

With compression on, the player rebuilt a replica at 12 Mbit/s in a fifth of the time. Its "random" values are zeros, which its disks need not keep, and the
seeds' values repeat one number. Every test of a slow copy would have become easy. So `Limits::packs_replies` is off in the simulator, and only the store's
tests and the lab exercise packed replies.

Tests of real processes had the same trap. Those that stall a backup, or cut a feed after so many bytes, wrote zeros, and now write random bytes. No assertion changed. Two that search a backup for
a secret now unpack it first.

## What is left

- **The lanes** were not tried, though [their gain is estimated](edge-bytes-checked.md#the-lanes). A batch holds 4 ms of one site's appends, which is about three at 5,000 a second, from different clients. By the table that leaves
  0.2 to 0.4 if they are one service's, for about 7 µs an entry at the sender. Receivers would each unpack, or the WAL would hold packs.
- **Lone small values** gain little: a quiet feed of flags has one entry in a page, and its response's header outweighs that.
- **Deletes** are never compressed.
- There is no switch to turn it off, and no metric of the bytes saved.
