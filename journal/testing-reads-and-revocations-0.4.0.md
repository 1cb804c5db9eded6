# Testing 0.4.0's reads of the past and revocations

A tester (a model) who wrote none of the fixes tried to break [points between requests](points-between-requests.md) and [revoked peer keys](revoked-peer-keys.md), and then purges and objects. All ran on real processes over loopback, some with the binary of 0.3.0.

## What broke

| bug | how it was found | caused by a fix of 0.4.0 |
|---|---|---|
| [360](bugs/360-a-query-over-http-could-not-set-its-flag.md): `POST /v1/txn` refused `is_next_page` | Listing every caller of the query | Yes |
| [361](bugs/361-a-subscription-from-a-time-skipped-entries.md): a subscription from a time skipped entries | Looking for a check that a wait outdates | Yes |
| [362](bugs/362-an-upload-published-deleted-chunks.md): an upload published an unreadable object | Asking where else a range can end within an object | No |
| [363](bugs/363-one-slow-clock-stopped-the-logs-time.md): one slow clock stopped the log's time | Restarting two of three, one with a wrong clock | No |

Reading the code found three of them, and random reads found none. Once random range deletes had limits, 14 of 596 reads of objects failed in 25 s before the fix of 362, and none of 552 after it.

## What held

**Random reads against a model.** One writer made batches, transactions, range deletes and ends of leases, and noted the keys after each request. Readers asked for those states by position, revision and time, through HTTP and etcd's gateway, and read the log from a time.
They read again at the position that each answer named, often at another node. There were three replicas with 1 MiB of log, a stream, and five followers: whole and of prefixes, in two tiers, one started late.

| run | answers compared | wrong |
|---|---|---|
| A rolling upgrade from 0.3.0, with the raise | 16,800, of which 0.3.0's own were not judged | 0 |
| Another, with compactions, paged listings, counts and etcd's watches from a revision | 15,800, likewise | 0 |
| The same kinds of read, while nodes were killed and followers emptied | 14,200 | 0 |

A wrong guess: the first runs showed hundreds of later values. The model had asked for a time 4 ms before the next write, and [an entry's time](../docs/data-model.md#time) may be 20 ms early. With 14 ms a few remained.

**Other reads.**

- After a restore of a backup of either release, a stream gave whole batches at every position and time from before, at a replica and two tiers of followers, also after a trim.
- An etcd watch of a stream, from a revision that the log has trimmed, is cancelled as compacted, although our own subscription gets those entries. Release 0.3.0 does the same.
- The CLI of 0.3.0 gave right answers at new nodes for `get --at`, `list --at`, `read --since` and `rollback`.
- Reads of a quiet log by "now" took under 0.1 s. Times of 1 and 2⁶⁴ − 1 got a clear answer.
- While all three replicas ran, a slow clock at one of them and wrong clocks at followers changed no answer. A cut-off follower whose clock is behind its log refuses stale reads by time, even of times that its log has passed.

**Revocations.** In no run did the disk of the old key's holder get a later value.

- The old key's holder and the honest member ran at once, among five and among three, beside a replica that was cut off, restarted, or linked only to those two. The cluster's longest pause was 0.13 s.
- Keys were rotated four times with two of three up. No write failed, but each rotation paused writes for about 2 s, which is the membership check's wait for the absent third.
- Clusters of one and two, both keys at once, a member that had not started, one that was down, and one that rejoined with an empty disk all went on.
- A revocation from 0.3.0 held after the raise. A list of 399 keys with CRLF, written by hand, was accepted. Deleting the list let a wrongly revoked member return in 0.6 s.
- `member replace` refused a missing or wrong `--id`, and could be repeated with the right one.

**Purges, objects and leases.**

- A purge followed by the loss of the majority left the value on no running node's disk after 12 s. Nor did a follower with a damaged store keep it.
- 519 uploads beside 179 rollbacks and 126 range deletes without a limit left every one of 951 reads whole.
- An etcd stream that renewed live, ended and unknown leases got each answer right, at a replica and through two tiers of followers.

## Not tried

gRPC and the Go and Python libraries except through the CLI, keep-alives of others' leases, long links, and a thief that does more than run the product.
