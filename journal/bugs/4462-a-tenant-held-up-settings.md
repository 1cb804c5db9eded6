# 4462: One tenant's changes of settings held up root's grants, streams and revocations

**Open** for the two rare cases under its cost, and otherwise fixed. **Found by** an independent tester (a model). The fix of [4043](4043-a-late-grant-or-stream-setting.md) caused it, and no release had it.

**How it showed.** The admin of `team/` kept deleting the rights of 2,000 services that did not exist. Root's first grants and `stream set` exited with 4, and a first `identity revoke` never ended.

**Cause.** The machine remembers 1,024 settings, and took any forgotten change for one of the request's own. The same mistake was in `rights revoke`: it was conditional on its key, which the service can keep writing if it is an admin.

**Fix.**
- The machine keeps each author's last forgotten change. That voids a request only if its author has the right to the same request, and so could overrule it anyway.
- `identity revoke` and `unmap` use no count. Only an admin of the whole log can write their keys.
- `rights revoke` and `identity distrust` go without a condition once they have lost three times.

Two other designs were not built. One table for admins of the whole log and one for the rest leaves tenants to block each other. Forgetting first from the author with the most lets many idle authors squeeze a busy one down to one setting.

**Cost.**
- Version 5's row of settings has the authors' names, and up to 90 KB.
- A revocation that has lost three times, and then times out, can land after a later grant.
- A change that 1,024 others have pushed out no longer voids a command that its author may not make by then.
- During a flood, a change by one who has the right to a request voids it even if it is of another setting. So do the changes of over 64 authors within one round trip.

Any admin of a prefix may delete absent rights. So one who keeps deleting those of the very service still voids its first grant, until it loses its own. That is the rule that a later command on the same subject wins, and was seen only by reading.

**Tests.** `a_tenants_flood_of_changes_holds_up_nothing_that_it_may_not_change`, `a_tenant_that_keeps_writing_its_own_rights_does_not_hold_up_their_revocation`, `a_forgotten_change_voids_only_what_its_author_may_change`
