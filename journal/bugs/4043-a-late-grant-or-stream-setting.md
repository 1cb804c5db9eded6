# 4043: A `rights set` or `stream set` that had timed out landed after it was called off

**Fixed** from cluster version 5 on. **Found by** an independent tester (a model).

**How it showed.** Both commands went to a replica that was cut off, and exited with 6. `rights revoke` and a larger `stream set` succeeded elsewhere. When the link healed the service was an admin, and the stream had dropped acknowledged entries.

**Cause.** They were plain appends, which wait in a lane for any time.

**First fix.** `rights set`, `rights revoke` and `identity trust` read the key linearizably, and are conditional on it. So `rights set` also names what it really drops, where it had read a stale value. `stream` first makes a linearizable read. Its first fix trusted a heartbeat, and failed the tester's own script (4204). No such command is now left in a replica that was cut off beforehand, as the tester's was. It costs one round trip. `a_late_grant_does_not_undo_a_revocation`

That left a fault between the read and the write. "The key is absent" holds again after a revocation, an admin of a prefix may not read the key, and a stream has none.
Another tester then found that a follower of another prefix refuses the read and forwards the write (4443), that `identity distrust` had no condition (4444), and that a refused `identity unmap` hid
the failure of the write that should void an earlier `map` (4445).

| option | verdict |
|---|---|
| Create an empty key first, as `quota set` does | It helps neither streams, authorities nor admins who cannot read. A late one leaves an empty key, which counts against a quota. |
| Name the position that the sender saw | A stream's setting makes no entry, so an idle log cannot tell before from after. |
| A counter for each of some thousand buckets | A tenant could choose a prefix that collides, and block another's commands for ever. |
| **One count of all changes, and the last 1,024 settings with the count at their last change** | Chosen, and the only one built. |

**Fix.** A condition on `.quotas/changes` holds if the request's own settings have not changed since that count. The command learns the count from a request whose condition cannot hold, so the API has no
new field, and the probe takes the path and the rights of the write. A later command counts even if it is refused. A delete by one who can read the key needs no count, so no flood of changes can hold up a revocation.
`distrust` deletes as `rights revoke` does, even an absent key. A failed write is reported before a refusal.

It caused [4461](4461-a-successor-dropped-later-settings.md) and [4462](4462-a-tenant-held-up-settings.md), whose fix changes the row and what a forgotten change voids.

**Cost.** One more commit for `stream`, and for the first write of a key. One row of up to 14 KB, and one more kind of command.

**At version 4** the condition is on an absent key, and a stream takes none. No check outside applying can help, since the command waits in a lane. `stream` then makes a read that every node answers.

**Tests.** `a_late_first_grant_does_not_undo_a_revocation`, `a_late_setting_of_a_stream_does_not_undo_a_later_one`, `a_late_first_trust_does_not_undo_a_distrust_that_found_nothing`,
`a_refused_change_whose_write_has_no_answer_does_not_pass_for_having_voided_anything`, and the machine's `settings.rs`.
