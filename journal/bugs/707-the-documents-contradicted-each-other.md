# 707: The documents contradicted each other in 16 places

**Open.** Partly fixed. **Found by** a reader (a model), who listed the promises of release 0.2.0.

**Cause.** A fact was stated in two places, and only one followed a change or named an exception.

**Fix.** No promise that the product keeps was weakened. Where it does not keep the stronger one, that stays, and [the known
issues](../../README.md#known-issues) say so. This is from reading: no test checks the documents against each other.

| | subject | outcome |
|---|---|---|
| 1 | Gaps | A move leaves one too, on purpose, so that no position is used twice. All places now say so. |
| 2 | Lag | Both were right: the `head` of HTTP and the libraries is the greater of gRPC's `head` and `peers_head`. |
| 3 | Held-back leases | Granted ones are held back too, since [218](218-two-holders-after-a-restore.md). |
| 4 | A long absence | A known issue. |
| 5 | Votes with a damaged store | A known issue. The comment on the status's `voting` now says what the field shows. |
| 6 | Reads at a lagging replica | A known issue. |
| 7 | Reads and disks | Only a slow read writes, which is what lets it succeed wherever an append would. |
| 8 | `DISK_FULL` | A known issue. It has since got the expected failure `reads_and_deletes_go_on_when_the_reserve_is_used_up_too`. |
| 9 | Retries | `OUT_OF_ORDER` is judged afresh too. The libraries' rollbacks always have `seen_position`, and so an ID. |
| 10 | Errors without effect | `LEASE_GONE` now names its exception, as the rule for all codes provides. |
| 11 | A new follower | It forwards if it reaches most of its sources. |
| 12 | All the known ways | [107](107-follower-acknowledged-at-two-clusters.md) removed one of the two, and the guarantees now name the other. |
| 13 | Outages | No lease runs down. The exception for long leases is bug 109. |
| 14 | Heartbeats | A known issue. |
| 15 | `mv` | It was a known issue, and stays one. |
| 16 | Figures | A page has 1 MiB, and a transaction's results 2. Links have seven classes. Leases end at 7,000 to 8,000 a second. The 2 bytes for a key are the store's, and the 7 the process's. Nothing was measured again. |

## No response while a subscription waits for memory (open)

`a_subscription_gets_a_response_every_second_while_others_hold_its_memory` is expected to fail. A heartbeat beside the wait was weighed on paper, and not built. A client that stops reading at that heartbeat would keep its place in the queue,
and then memory that nothing takes back. And within a request no heartbeat can be sent, since released clients take one for the request's end.

## `DISK_FULL` without the reserve

A delete, and a slow read, must be written to a majority of the WALs, and the reserve is only a figure that other programs do not respect. [602](602-credit-of-a-dead-disk.md#why-040-holds-no-reserve-as-a-file) says what holding it as a file would take, and why that was not built.

## What a user still meets in 0.4.0

- **Linearizable reads and deletes [get `DISK_FULL`](../../docs/operations.md#the-disk-budget) once the reserve is used up too** (707), as by other
  programs. Remove their files. `reads_and_deletes_go_on_when_the_reserve_is_used_up_too`
