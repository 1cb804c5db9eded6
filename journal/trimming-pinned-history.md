# Trimming where history is pinned

A trim keeps an entry if it is its key's latest at the key's floor. Bitmaps answer that in nanoseconds, and the index in 5 to 40 µs. Writes come at up to 500,000 a second, so a trim that must ask the index falls behind, and applying then waits for it. That was [bug 2603](bugs/2603-trimming-stopped-every-replica.md).

| option | verdict |
|---|---|
| Keep the bitmaps back to the oldest floor | **Built.** It needs a limit: one idle stream holds its floor for ever, and the bitmaps are of all keys. Beyond 48 MiB the oldest go, which for that stream is just right. |
| Search the oldest run first | **Built.** It makes the slow path nearly independent of the number of runs, so falling behind no longer slows it. |
| Commit each segment by itself | It loses what [slow syncs](slow-syncs.md) gained, even where a trim copies nothing. **Built** instead: segments share a commit until it has done 16 MiB of work. |
| Keep whatever the bitmaps cannot judge | It only moves the lookups to the rewrites of compacted segments, and copies more. |
| Sort a segment's keys and look each up once | It gains little unless a few keys take most writes, and holds a segment's keys in memory. |
| Slow admission as the log nears its limit | Left to the redesign of admission. With short commits, the wait for trimming is itself such a brake. |

The puts that were superseded in the one generation which holds the floor are still looked up. A generation is a 64th of the retention.

## After a restart

The bitmaps are only in memory, and a start or a catch-up knows nothing of what was superseded before it. After a rolling upgrade that holds for every replica at once.

With only the changes above, one replica was filled with 1.9 GB, restarted, and given a burst of 1.8 GB. It ran at 340,000 to 460,000 writes a second until the floor began to move. Then the log reached its limit, the rate fell below 190,000, and appends waited for up to 1.5 s. That is no stop, but it lasts until 2 GB of history have passed.

So maintenance now **recovers the bitmaps from the index**, in one pass in steps, and only if some history is pinned. Each version's successor is the item before it. The generations end where segments do. Two things needed care:

- A merge drops versions that nobody can read. A put that a snapshot keeps may thus seem to be superseded later than it was, even after the start. It must not fall between the recovered generations and those that applying has made.
- Regaining history from a peer replaces the index with one that has more versions. What was recovered from the old one would call those dead, so the bitmaps begin again then.

Saving the bitmaps would have needed a new file format, and would not have helped after a catch-up.
