# A backup holds the whole retained log, or says that it does not

**The problem.** A replica serves as soon as it has the keyed state, and fetches the older log afterwards. A read of that part was
refused, but a backup was not. A tester took one through such a replica: the command said "Saved and verified" for 2 MB of a 120 MB log,
and the restored cluster had 0 of 300 entries. We knew that a backup could have gaps, and had a test that a restore trims past
them. Nobody had asked whether the operator was told.

| option | verdict |
|---|---|
| Wait for the backfill | It waits for as long as the disk is low, and for good if the peers are gone. |
| Always refuse | The only survivor of a disaster may be such a replica, and its keys are worth saving. |
| Refuse unless `--partial` is given, and let the command try its other endpoints | Chosen. |

The replica judges the very files that it is about to send, because a catch-up can open a gap between a look at its status and the export.
`--stale` does not imply `--partial`: one gives up the newest entries and the other the oldest.

**Two siblings.** A replica that had just rejoined and had no data gave a valid, empty backup with `--stale`. It now always refuses.
A replica on a small disk has a shorter log and no gap. It cannot refuse, since every disk may be as small, so the command tries it last and warns.
