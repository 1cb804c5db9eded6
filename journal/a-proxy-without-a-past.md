# A proxy without a past

**The problem.** Testers (models) found thirteen ways to tell [the proxy](proxy.md) from a replica. Most had one of two causes. The proxy
asked its own store, which has only the rights, about a time or a revision. Or a watch had a subscription of its own at the source,
which lived a life of its own: it filled its windows, broke, started its snapshot again and fell silent, whatever the watch did.

A replica's subscriber is only a position. Each page is read when it is wanted, is paid for, and may be dropped. The proxy's now is too.

## Catching up

None of the losers was built.

| design | verdict |
|---|---|
| Charge each subscription its worst case, 12 MiB | A caller's share would hold one. Most catch-ups are tiny, and a purge starts one for every watch. |
| Give these streams a small window | HTTP/2 and QUIC set it for the connection, which the feed shares. |
| A `Read` for each page | It has no range, no revision and none of etcd's history. It scans 1 MiB of the log in a round trip, so it never catches up with 5 MB/s from 200 ms away. |
| A new subscription for each page | The same, and a slow start each time. |
| **A task that never stops reading, and closes the subscription when its queue is full** | Chosen. Nothing waits in a window, so what is held is known and paid for. A watch that keeps reading keeps its stream. |

The queue takes 512 KiB from the pool from which a replica's subscribers take their pages, and up to 4 MiB if nobody waits. A stream of
etcd's watches now has one such subscription for all its prefixes, where it had up to 16. So a follower now fetches the old log for
several prefixes too, if they lie under one of its own.

## Snapshots

A subscription's snapshot cannot be resumed, so it cannot be closed when a queue is full. It is now a query for each page, through the
same cache as a replica's. It outlasts a failover, and a thousand subscribers that start together share it. It costs a round trip for
each 2 MiB, as etcd's ranges through a proxy do.

## Previous values

| design | verdict |
|---|---|
| Its own subscription for each subscriber, as it was | One small delete can bring 128 MiB into the library's buffers, for each. |
| The shared feed carries them | No round trip. But every read waits for that feed, and so for those 128 MiB. Lookups would still be needed for larger deletes. |
| One read for each key, at its revision | A compaction forbids it, and the source searches for each revision. |
| **All keys of a batch at one position** | Chosen, for both APIs. The batch has every entry of its keys, so a previous value is in it or from before it. |

The source reads every key of a query, but sends only 2 MiB. So a watch asks for 64 keys at first, for four times as many after a
whole answer, and for twice what fitted after a cut one.

## What the tests now do

`again_at_proxies!` runs the modules for etcd's keys, locks and watches, and for native reads and watches, twice more: at a proxy whose
source answers 8 ms late, and at one behind a follower. The model test has two proxies among its nodes, and checks `prev_kv` everywhere.
`etcd/proxy_pasts.rs` has what needs a fault.

Each test was run without its fix:

| taken out | what failed |
|---|---|
| All fixes | Twelve of twelve tests of `proxy_pasts.rs`, as it then was. They showed 2100, 2101, 2302, 2304, 2306, 2308 (the backlog), 2309, 2501, 2813 and 3002, each by its own symptom. The test of 2105 fails at 2100 first. |
| All fixes | `each_previous_value_is_that_of_the_keys_last_event_while_writes_overlap` at both proxies, with 2300's error, and not at a replica. |
| One at a time | The tests of 2301, 2303, 2307, 2308 (the follower), 2309 and 4120. |

**The old suites, and the model test, found none of these through a proxy.** They write one request at a time, or have one watch. 2300
took 300 watches, so that the proxy yields between waking them and advancing. And the first test of 2307 passed without its fix: the page
ended at an entry that the follower had, so its revision was known.

## What it costs

One run each, on four cores of a host whose load was about 100, with a log of 60 MB. The far source is 100 ms away.

| seconds | near, before | near, after | far, before | far, after |
|---|--:|--:|--:|--:|
| One subscriber reads the log | 1.1 | 1.5 | 3.2 | 3.2 |
| One takes a snapshot | 1.1 | 1.1 | 3.6 | 3.9 |
| 300 streams of one caller each get an event from the past | 3.7 | 5.1 | 4.0 | 6.4 |

The last row is the price of taking turns. A watch holds its turn until it has caught up, and a source said so only at its next
heartbeat, a second later. It now says so at once. The watch also kept its turn while it waited for the feed's next page, for up to a
second. Without that the row went from 7.3 and 9.1 to these figures.
