# Rollbacks of any size and age

**The problem.** A tester (a model) could not undo a push of 5,000 routes or a table of 10 MB, and at 5,000 writes a second could roll back a flag for only 52 s.

## Who plans

| option | why not |
|---|---|
| The command calls the existing rollback for one range after another | It cannot go beyond the history, or split an object. |
| A replica plans and commits all steps | A call of minutes, with a tenant's plan in the replica's memory, and an outcome that one request ID cannot name. It could not read an archive either. |
| The command plans, and commits transactions that compare each key's revision | A purge of an absent key leaves it absent. So no comparison stops a step from putting back a secret that was purged a moment ago. |
| **The command plans, and passes each step as the `plan` of a rollback** | Chosen. The replica's guard already fails on any write or purge in a range, absent keys included, and it checks the table of purges. The log needs no new rule. |

The price is two planners with the same rules on leases, objects and revocations: the replica's serves the API, and a small rollback is still one call.

A replica can tell whether a range was written only within its history, which at 50,000 writes a second is shorter than a large rollback. When it says so, the command reads the log from the position that it saw, and goes on from the present if none of a step's keys is in it.

## Resuming

There is no record of progress. A repeat finds the differences again, and the finished keys have none. A re-uploaded object has a new manifest, so it is compared by size and checksum.

## Large objects

The first design restored chunks, then the manifest, and then deleted the newer chunks. But an upload that began in between deletes stray chunks, and the manifest would then name nothing. Uploading the data again takes the path that is already safe against that.

## What the log cannot give

A wrong guess: that the retained log extends the reach from 52 s to 400 s. It does for a key that is written often. But the typical victim was last written months ago, and that value is dropped once the history has passed its overwrite, although the overwrite is still in the log.
Keeping it would make the history as long as the log, with the index and the disk's bound growing to match. So the command names such a key and refuses, and `--archive` reads the value from [a continuous backup](continuous-backup.md), which reaches back for weeks.

## Measured

One run, with three replicas and the command on four shared cores, of which the host withheld about 40%. Values had 100 bytes, and were in the history. Undoing 10 keys took 0.07 s, 5,000 took 0.8 s, and 100,000 took 9.2 s.
The steps run one after another, and each takes two commits and two barriers, so across regions they should be run several at a time. That, and rollbacks from the log or an archive, were not timed.
