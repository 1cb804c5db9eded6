# Bounded turns, and what a waiting call holds

Six bugs of release 0.4.0 let plain use take a replica down. They broke three rules:

- All work on a shared thread runs in turns of bounded length, gains something in each, and ends with its caller.
- All memory that a call holds is charged to its caller.
- Only a disk call can count as a hung disk.

This is a survey of the other places, by reading. A turn that is bounded by work can still take seconds on a slow disk. It then holds one of its service's own turns, and stops nobody else.

## Loops on shared threads

| loop | its bound | verdict |
|---|---|---|
| A page of a range, a listing or a snapshot | 20 ms or 0.5 s, and 16,384 keys | **Fixed:** [it could gain one key a turn](bugs/2002-a-large-range-took-minutes.md). |
| The same, or a count, among a memtable's later keys | They count as keys | **Fixed:** they were passed unseen, up to 128 MiB of them. |
| A query's comparisons | 20 ms | **Fixed:** [it had none](bugs/2003-one-query-stopped-all-reads.md). |
| A page of etcd's history | 4 MiB and one request | **Fixed:** [it had none](bugs/3010-one-watch-stopped-all-reads.md). |
| Noting a range without keys for later readers | 16,384 entries | **Fixed:** it looked through all unwritten entries, for each page, while applying waited. |
| A trim | One segment, or 16 MiB of work | **Fixed:** [it took 16 segments](bugs/2603-trimming-stopped-every-replica.md). |
| A rewrite, a join, a step of a merge or of a scrub | One segment, one tree, 1 MiB | Sound. |
| A count, and a rollback's look for later writes | 2,048 keys | Sound. |
| A page of the log, and the rest of its last request | 4,096 entries and 1 MiB, and one request | Sound. |
| A page of a stream; of a key's history | 1,024 entries; 256 | Sound. |
| A snapshot in order of position, and the choice of that order | 2 MiB; 256 samples | Sound. |
| Finding a time, a revision or a request's end | A binary search. It steps over each empty compacted segment. | Sound. |
| Sorting a memtable for a reader | 4,096 keys while applying waits | Sound. |
| Applying a transaction | Its allowance. Deleted keys are jumped over. | Sound. It must be deterministic, so it can have no clock. |
| A page of leases; the list of streams | 1,000; 1,024 | Sound. |
| A snapshot of all leases, or of one lease's keys | The quota of leased keys, and one at a time | It is one turn, while applying waits. It must be of one moment. |
| One poll of a pipeline; starting a large request | 64 KiB; it yields between calls | Sound. |
| Rollbacks that a follower passes on | Eight beyond those lately answered | **Fixed:** [they counted only by their bytes](bugs/2511-rollbacks-stalled-a-followers-other-services.md). |
| Queries that a proxy passes on | The window, by the sizes of requests and answers | **Not changed.** Long counts have small answers, and share the proxy's turns at its source with its other services' ranges. Gets are served in place. Not shown on real processes. |

## What a waiting call holds

| call | holds | verdict |
|---|---|---|
| A plain append | Its encoded command, which the lane counts, and what its answer needs | **Fixed:** [also all its forwarded keys](bugs/2505-open-appends-kept-their-forwarded-keys.md). |
| A pipeline's history, leases, listing, query or follower's report | A copy of the request | **Fixed:** [slices of the message](bugs/2506-waiting-reads-kept-their-messages.md). |
| A rollback | A copy of the request, and its plan | **Fixed:** slices of the message. |
| A get, or a keep-alive | Its key, or its path and IDs | **Fixed:** a text could keep megabytes of spare room, and a path was checked only later. |
| A query between its turns | The store's answers so far | New, and charged. |
| A transaction's reads; a denied append behind a barrier; an append at a follower | Copies | Sound: each is charged. |
| Any call outside a pipeline | Its message | Sound: a request is charged its largest message until it ends. |
| One of etcd's watches | Copies of its keys | Sound. |

## What counts as a hung disk

A read of a file, a wait for the lock that applying holds while it reads files, a change of the anchor, and the probe of the data folder. Each is timed by itself. A whole read no longer is.
