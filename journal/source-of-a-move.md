# The source of a move

**Problem.** Copy all three data folders to new paths, `vouch`, append, stop, and start the old paths: each is proven by its own anchor, and the append is gone with no error. One stale `data_dir` in a
configuration tool is enough. The anchor was keyed by place on purpose, so that a staging copy could not disturb the original. Only a sentence in the manual said to delete the source.

A move of one replica at a time needs nothing new. Each copy takes a new disk ID through the log, so any majority of the old folders holds a list of members that has replaced one of them.

**Decision.** `vouch` is the operator's word that no other copy will run, so `vouch` enforces that where it can see, and asks for evidence where it cannot.

- It marks the host's other anchors of the same replica as retired. It refuses if one of them is locked, since that replica is running.
- On another host, `retire` leaves an empty file in the folder, which the copy inherits. Neither starts with it, and `vouch` removes it. So the file also shows that the copy was taken after the source's last run.
- For a moved folder with neither, `vouch` wants `--source-is-gone`.
- A copy is now also compared with the host's other anchors. If its source has run since, it is old, and no longer merely moved.

| option | why not |
|---|---|
| Any start retires the other anchors | A copy that is started by mistake would stop the original, with nobody's word. |
| A retired folder is in doubt, like an old one | A folder in doubt gives up its data once a majority works without it. A staging copy that dials the original's addresses is such a majority, so it could cost the original its entries. A retired folder refuses to start, and nothing touches it. |
| `retire` alone, as a step in the manual | Whoever skips it gets the loss. With the check in `vouch`, skipping it gets an error. |
| A retired copy needs no `vouch` | Two copies of it could both start. |
| The new cluster tells the old hosts | They are stopped then, and the new cluster is stopped when they start. If they do meet, the sides differ, as before. |

A staging copy on the original's host now costs the original an operator's step and a jump in positions, and no entry.

**What remains.** An operator can say `--source-is-gone` wrongly. The old hosts then hold the same bytes as after a restart, so no protocol can refuse them.
A session that has seen the new history is refused there, which the test of that limit checks. An anchor of an older folder that was never retired also satisfies the check, which then rests on the operator's word, as it did before.

**What it costs an append.** Nothing.

**Tests that changed.** `with_staging_copy` and `a_vouched_volume_from_staging…` ran staging beside the original with one folder of anchors, so the original would now be retired. Staging has its own anchors, as on other hosts.
The harness and the independent check give `vouch` the new option. No assertion changed.
