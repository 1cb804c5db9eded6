# A stale backup was taken from a disk that nobody had verified

**How it showed.** By reading. A replica answers no stale read until it knows that its data is this cluster's, and not old. `backup --stale` skipped that check.
An operator who had lost a majority could so restore an old disk, or one from a copy of the cluster, with no word of warning.

| option | verdict |
|---|---|
| Warn | A script would restore it anyway. |
| Always refuse | A last survivor that has restarted can never be verified, and it may hold the only data that is left. |
| **Refuse, unless `--unverified` is given** | Chosen. The check is the one that stale reads use, so there is no new rule. |

`a_survivor_that_no_majority_has_confirmed_gives_a_backup_only_when_asked_for_an_unverified_one` fails without the check.

**Cost.** One more option in that recovery, which the refusal names. Nothing for an append.
