# 615: A standstill copied its votes in every round of clearing the WAL

**Open.** Partly fixed. **Found by** `the_wal_stays_small_however_much_passes_through_it`. Seed 0 reached 1,409,978 bytes, against a limit of 1 MiB.

**How it showed.** The cluster's two voters rebooted in turn, and each reboot starts the wait of 3.2 s for later members. So no
command was committed from 38.2 s to 50.4 s. Meanwhile both took batches and voted in later slots. One WAL grew by 800 to
1,000 records at each round of clearing and after each restart, and none of those freed anything.

**Cause.** Once the log has had a purge, the WAL is cleared in rounds ([311](311-purged-secrets-stayed-in-the-wals.md)). A round wrote
the registers of the undecided slots again, even if an older undecided batch kept the old copies. Release 0.3.0 has that rule
too. Two changes of 0.4.0 add to it: the wait makes such standstills longer, and a standstill now moves its batches once.

**Fix.** A round writes only those registers again that are older than the oldest batch that must stay. The others follow when
that batch is retired or moved, which is the earliest that the round could end anyway.

**Numbers.** The fix changes seed 0's history, so its new peak of 333,206 bytes is not the fix's gain alone. But both histories
have a standstill that begins at 23.9 s. At 32.2 s the two WALs held 2,435 and 2,825 records before the fix, and 1,458 and 1,258 after it.

| peaks in KB, seeds 0 to 11 | |
|---|---|
| release 0.3.0 | 29, 351, 1045, 35, 352, 304, 135, 550, 124, 443, 297, 42 |
| before the fix | 1410, 268, 143, 45, 48, 173, 98, 217, 539, 351, 645, 65 |
| after the fix | 333, 268, 142, 45, 48, 173, 98, 205, 349, 340, 1155, 166 |

So the usual peak had not grown, and 0.3.0 passed seed 2 by only 3 KB.

**What remains.** The WAL must hold every batch that it takes during a standstill, and briefly holds them twice when it moves them. So a
long enough standstill under load passes any fixed figure, until the limits on undecided batches or the disk's budget stop it.
Seed 10, which the test does not play, passes 1 MiB with the fix: it is one of 18 seeds, against one of 24 before the fix and none of 24 at 0.3.0.
Its longest standstill is 6.2 s, with a move of batches in it. We did not trace its peak further.

**Wrong guesses.** We suspected the shared driver and the rule for removals, and then took the copied records for batches. They
could not be, since batches are copied only if that frees something.

**Test.** `a_round_copies_no_vote_while_an_older_batch_holds_the_wal_back` fails without the fix. The simulator's test is unchanged.

## What a user still meets in 0.4.0

- **While nothing commits, the WAL grows with the waiting appends** (615), and after a purge it briefly holds them twice. With
  reboots under load, one simulated history of 18 reached 1.15 MB, where the test of other histories allows 1 MiB.

No test is expected to fail: we had no time to look for that history again.
