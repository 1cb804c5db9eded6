# A follower's snapshot in order of position

**The problem.** A new follower of 12 million keys took 124 s. Its snapshot was a listing in order of key, so each value cost the source a read of its own, 6 µs. The follower then sorted the
entries by position, on its disk.

Worse, it could loop. The snapshot was of one position, and the log had to go on from there. At 100,000 small writes a second the log lasts three minutes, and 100 million keys take longer.

| option | verdict |
|---|---|
| Send files, as [to a replica](whole-files.md) | On paper. Files hold every tenant's keys, and a follower may read only some prefixes. It would also tie the public API to the store's format. |
| Hold the log back for the follower | On paper. A slow follower would fill a replica's disk. |
| **Scan the segments, and let the position move on** | Chosen. |

The source reads its segments from the start, and its set of live positions tells what to send. That pays for every byte of the store, so a narrow prefix is still listed. The source samples 256 bytes
of its store to choose. Entries that come in order go straight into the follower's final segments, which halves what it writes.

**Moving on** is [the catch-up's argument](catch-up.md): whatever is left out has been superseded by an entry that is still to come, if the deletes come too. So when the source has given up the scan's position, or
the log after it, the scan continues as of the present. It needs no place among the four positions that a store keeps readable. Three cases stay as they were:

- The source has forgotten a delete that the follower needs. The snapshot starts again.
- A key was purged meanwhile. The follower may have the value already, and the purge's own entry may be superseded and gone, so it would keep the secret for good.
- A round was no shorter than the one before. A follower on too thin a link then installs an old state, which is better than none.

A program that passes `prefixes` may rely on the order of keys and on one position, so the request has a flag.

**Figures.** Ten million keys took 34 s on a busy machine, in one run, against 124 s for 12 million. That is 46 MB/s, and **under half of the link**. The follower decodes each entry, encodes it again and indexes it, all in one task.
