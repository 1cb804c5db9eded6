# 2400: A restore emptied a role that had been widened

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A role went from `read routes/eu/` to `read routes/`, and a restore to before that had no such role.

**Cause.** The archive's crate had its own idea of what a key under `.rights/` means, and compared roles by their text.

**Fix.** `KeptRights` in `state` compares what each service and role may do. Using `limited_to` for roles, as the tester proposed, would still have dropped a rule that moved from a service to a role, or back. Rules for identities are compared by meaning too. An authority whose certificates were all replaced gets the new ones, where it had been left with none.

**Cost.** A restore does not undo the replacement of an authority's certificates. It prints the key.

**Tests.** `a_rule_that_is_widened_or_moves_to_another_key_is_not_removed`, `an_authority_loses_withdrawn_certificates_and_keeps_their_replacement`, and `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
