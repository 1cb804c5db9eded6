# 149: A repair that had to fetch every key dropped its sound log

**Found by** an independent tester (a model), on repairs, on real processes. Release 0.2.0 has at least the first form.

**How it showed.** One replica retained 200 MB, and its peers 2. All peers were up, and it had its WAL and space. Yet after a repair, 55 to 60 of 60 acknowledged batches were at no replica, if:

1. its tables were damaged, and the peers had forgotten deletes while it was down; or
2. its index was damaged, and every disk had once been low, so that no peer offered an index.

**Cause.** In both cases the catch-up must build its keys from nothing, and did so by dropping all that was staged. The salvaged log is staged too. An undamaged store keeps its log when it does the same.

**Fix.** `Staging::start_keys_again` keeps the salvaged log, the history that a source must confirm for it, and the position that the catch-up must reach. A catch-up that gets no index, because none is offered or its sources fail, does the same and builds one.
We rejected on paper letting a short history offer its index: its floors would spread although another peer had the history.

**Cost.** The log stays on the disk beside the copy of the keys. A repair without an index, whose sources are all behind, bears 64 more refusals before it gives its files up as in [146](146-a-repair-beside-a-source-that-was-behind.md).

**Tests.** The two in `storage/tests/store/transfer/salvage.rs` failed without the fix. Both forms of the tester's script pass.
