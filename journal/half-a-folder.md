# Half a folder

**Problem.** The anchor's note lies in `wal/`, and all that the anchor knew of `store/` was a slot. We suspected wrong answers when only one of the two is swapped, above all where a full disk has kept the anchor from being written.
Three tests on real processes showed them, and a fourth case came from reading.

| case | before |
|---|---|
| A lone replica gets the `store/` of its staging copy, which is further on | It was proven, and served the copy's log as its own. |
| An old `store/`, and an emptied anchor | A stale read gave a value that this replica had seen overwritten. |
| An old `wal/` beside the current store, and an emptied anchor | It passed for rebooted, voted after the grace, and a linearizable read missed an acknowledged append. |
| An old folder with no room for a new note | The anchor was emptied, so the same snapshot passed for rebooted the second time. |

**Decision.** The kind of bug is evidence that is missing or dropped, and is then read as "nothing wrong".

- The store has a *tag*, an empty file whose name the note repeats. Each start that is not proven draws a new one. A store with an unknown tag makes the folder old, which needs no anchor and no new rule in agreement.
- A folder that has run, and has no anchor, counts its store as gone back until it has caught up.
- An old or moved folder that cannot write its note leaves an anchor that matches no folder.
- A failed anchor or note is tried again every five checkpoints. It used to stay empty for the rest of the run, which can be months.

| option | why not |
|---|---|
| A bookmark of the hash chain in the anchor | It needs the anchor, and cannot judge a store that is shorter than the bookmark, or a copy that only goes on from it. |
| A new tag at every start | An old store of this very folder would cost the replica its vote. It is a true prefix, and catching up is enough. That is now so within one boot. |
| Compare the store's last run with the WAL's | A store can sync a slot with our batch before a slow WAL has synced the run, so an honest folder would look old. |
| Overwrite the note in place on a full disk | It fails on file systems that copy on write, and writes over bytes whose sync may have failed. |

**What remains.** Without an anchor, a WAL that goes back within one run still passes for rebooted. That is the stated limit.

**What it costs.** Nothing for an append. A start syncs the store's folder once more, and twice after a reboot. A container without a lasting anchor answers stale reads only once it is current.
