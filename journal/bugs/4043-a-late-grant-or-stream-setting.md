# 4043: A `rights set` or `stream set` that had timed out landed after it was called off

**Open**, in part. **Found by** an independent tester (a model).

**How it showed.** Both commands went to a replica that was cut off, and exited with 6. `rights revoke` and a larger `stream set` succeeded elsewhere. When the link healed the service was an admin, and the stream had dropped acknowledged entries.

**Cause.** They were plain appends, which wait in a lane for any time.

**Fixed.** `rights set`, `rights revoke` and `identity trust` read the key linearizably, and are conditional on it. So `rights set` also names what it really drops, where it had read a stale value. `stream` first makes a linearizable read. Its first fix trusted a heartbeat, and failed the tester's own script (4204). No such command is now left in a replica that was cut off beforehand, as the tester's was. It costs one round trip. `a_late_grant_does_not_undo_a_revocation`

**What remains** needs the fault to strike between that read and the write.

- "The key is absent" holds again after a revocation, so a *first* grant can still land late. So can any grant by an admin of a prefix who may not read the key. `a_late_first_grant_does_not_undo_a_revocation`
- A stream's settings take no condition. `a_late_setting_of_a_stream_does_not_undo_a_later_one`

**A fix that is left to try.** Creating an empty key first, as `quota set` does, would not help streams or authorities. Let these requests name the position that their sender saw, and keep the position of the last write or delete of each such subject in a few thousand buckets, as [2905](2905-a-late-copy-replaced-its-writers-newer-write.md) does. That changes the API and the rules.
