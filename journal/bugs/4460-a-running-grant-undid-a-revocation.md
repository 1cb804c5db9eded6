# 4460: A `rights add` that still ran undid a later `rights revoke`

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `rights add` hung at a replica that was cut off, and `rights revoke` succeeded elsewhere. The link healed, the first command exited with 0, and the service was an admin.

**Cause.** It started again after a failed condition, and so did `identity map`, `identity revoke --undo` and `quota set`.

**Fix.** All four now exit with 4, as the manual said. Starting again if the subject's own lines are unchanged was considered, and not built: it cannot see a later command that changed nothing.

A revocation still starts again, on purpose. A command cannot tell a later grant from an earlier one that lands late, and losing to the second would be worse than overruling the first while both run. The manual now says so.

**Cost.** Of two such commands that run at once on one key, one fails, where both used to succeed. All rules of `identity map` are in one key.

**Test.** `a_change_that_still_runs_does_not_start_again_after_it_is_called_off`
