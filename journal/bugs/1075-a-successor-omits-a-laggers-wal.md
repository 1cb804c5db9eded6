# 1075: A successor lacked appends that a survivor had in its WAL

**Found by** the author of succession (a model), by reading. Reading on for more of its kind found the other causes.

**How it showed.** One of three replicas was copying a peer's state over a thin link, and the majority needed its vote. Then the other two were lost. `restore --succeed` named it as a
survivor, reported success and stopped it for good. The successor lacked acknowledged puts that it had synced and voted for.

**Cause.** A survivor listed its commands from memory, and the command joined the survivors' lists end to end. That lost or misordered writes in six ways:

| what a survivor had | what became of it |
|---|---|
| Batches that it had [moved out of memory](../../crates/core/agreement/src/spill.rs) | Not read |
| Batches, and an empty store | Not read |
| Batches of a member that its old store did not know yet | Left out, as if that member had been removed |
| Batches behind a gap, in a lane whose owner had restarted since | Left out, since the owner's next lane sealed that one |
| Two writes to one key in two lanes, after a gap, or one at each of two survivors | Applied lane by lane, and survivor by survivor, so the older value could win |
| An append with `after`, in an earlier lane than its predecessor | Refused as out of order, and its later attempt dropped as a repeat |

**Fix.** A survivor streams every record of its WAL and its memory that lies beyond its store. The command merges all survivors' records, and orders the batches by the slots that any of
them knows. An append that comes too early is tried again. [The journal](../succession.md#whole-wals) has the options.

**Tests.** `a_successor_gets_the_appends_that_a_copying_survivor_has_only_in_its_wal_in_their_order`, on real processes, fails with the earlier binary. The tests of `remains.rs` and
`requests_that_must_follow_each_other_are_written_once_and_in_order_however_the_lanes_had_them` have the last four rows. No test has the empty store.
