# The source of a move

**Problem.** Copy all three data folders to new paths, `vouch`, append, stop, and start the old paths: each is proven by its own anchor, and the append is gone with no error. One stale `data_dir` in a
configuration tool is enough. The anchor was keyed by place on purpose, so that a staging copy could not disturb the original. Only a sentence in the manual said to delete the source.

A move of one replica at a time needs nothing new. Each copy takes a new disk ID through the log, so any majority of the old folders holds a list of members that has replaced one of them.

**Decision.** On one host, whichever of the two folders runs first wins, and the other refuses to start.

- A copy's first start after `vouch` marks the host's other anchors of the same replica as retired. It refuses if one of them has run since the `vouch`.
- If one is still running, this is a copy of the cluster and no move, and neither is retired. That is decided once the peer port is open, so a start that only collides with its source decides nothing.
- On another host, `retire` leaves an empty file in the folder, which the copy inherits. Neither starts with it, and `vouch` removes it. Without that file, `vouch` tells the operator to retire the source.
- A copy is now also compared with the host's other anchors. If its source has run since, it is old, and no longer merely moved.

| option | why not |
|---|---|
| Any start retires the other anchors | A copy that is started by mistake would stop the original, with nobody's word. |
| A retired folder is in doubt, like an old one | A folder in doubt gives up its data once a majority works without it. A staging copy that dials the original's addresses is such a majority, so it could cost the original its entries. A retired folder refuses to start, and nothing touches it. |
| `vouch` itself retires the source, and refuses a folder from another host that was not retired, unless told `--source-is-gone` | Built, in `3d625c8c`. It broke the steps that release 0.1.0 documents, and a staging copy beside its original. And the option was only the operator's word a second time. |
| A retired copy needs no `vouch` | Two copies of it could both start. |
| The new cluster tells the old hosts | They are stopped then, and the new cluster is stopped when they start. If they do meet, the sides differ, as before. |

A staging copy that starts on the host of a stopped original now costs the original an operator's step and a jump in positions, and no entry.

**What remains.** An operator can skip `retire`. The old hosts then hold the same bytes as after a restart, so no protocol can refuse them.
A session that has seen the new history is refused there, which the test of that limit checks.

**What it costs an append.** Nothing.

**Tests that changed.** `with_staging_copy` and `a_vouched_volume_from_staging…` ran staging beside the original with one folder of anchors, so the original would now be retired. Staging has its own anchors, as on other hosts.
No assertion changed.
