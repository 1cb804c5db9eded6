# 103: History that one low disk dropped spread by catch-ups

**Found by** an independent tester (a model), in the data model.

**How it showed.** One replica's disk was low for seconds, so it dropped the history that etcd's API keeps until a compaction,
as it may. Each sound replica that later caught up lost that history too, its own included, until none had it.

**Cause.** A catch-up raised its floors to the highest of any reply. That was wrong twice.

1. A floor *before* a reply's first position takes nothing from that reply. This was the tester's case: the source lacked only
   history that the receiver already had.
2. Where a reply did lack history, no other peer was asked.

**Options.**

| option | verdict |
|---|---|
| A source refuses while its history is short | Simple, but if all disks were low together, which is usual, no catch-up ever ends. |
| Wait for every member, as the backfill does | The backfill runs beside a serving replica. A catch-up that waits for a dead member keeps the store stopped. |
| The source sends the history from its log | It must also say where each entry was superseded, and its index has forgotten that. |
| **The receiver chooses** | No message changes, so it works with sources of 0.2.0. |

**Fix.** `Floors::as_felt_from` ignores floors before a reply. The rows say how much history is due, and `transfer/keepers.rs`
refuses a reply that has less. When no peer is left, it asks for the plain log of those positions, which a low disk does not
shorten. Entries from the log do not say what superseded them, so from then on every later delete counts as needed. Only if
that fails too does it take the best that was offered, with a warning. A source whose history is short offers no index, since
an index brings its floors. Repairs use the same code.

A backup copies one replica as it is. `status` now says `short_history`, and `backup` takes such a replica last, and warns.
Refusing was considered: a cluster whose disks were all low would then have no backups at all.

**What that left.** A replica still loses history if it must catch up while the only keeper is away, and no other peer's log
has the gap. The keeper then has the only copy. History that is lost is never fetched later.

**Cost.** Nothing while no source is short. Otherwise a refused reply from each short source in each round, up to 48 failed
requests to a dead peer, and an index that is built and not copied. A compaction during a round looks like a short source, so
the rest of that round may come from the log. Nothing on the path of an append.

**Tests.** The four in `storage/tests/store/transfer/keepers.rs`, and
`a_replica_that_has_dropped_uncompacted_history_is_the_last_choice`. The four failed without the fix, and
the last was not run without it.

## Fetching it later

[517](517-a-late-heartbeat-discarded-a-copy.md) has since replaced this catch-up with a copy beside a serving store.

**Fix.** From cluster version 3 on, the reports of disk space say where a short history begins. A store that is short, and
hears of a longer history, runs a catch-up from nothing against that peer, although it is not behind
(`CatchUp::for_history`). It drops the copy as soon as that is no longer than its own. This also mends the disk that was low.

| option, rejected on paper | why not |
|---|---|
| Add only the old versions, beside a running store | The index's runs and the compacted segments would need a merge that nothing else does. A catch-up already replaces both in one commit. |
| Ask each peer in turn, with no new field | Each question would stop the store, for ever if all are short. |
| Copy in a bare majority too | Too few stores would advance meanwhile. |

**Cost.** One copy of all keys and their history, during which that replica refuses linearizable reads, and after which its
open listings may expire. It runs only while a majority of the other voters keeps up, so never among two voters. Until it
has run, the keeper has the only copy.

**Tests.** `history_that_a_catch_up_could_not_get_is_fetched_once_its_keeper_is_back` failed without the fix.
`a_store_that_is_not_behind_takes_a_longer_history_and_no_other` was written with it.
