# 324: A rollback of the rights undid later revocations

**Found by** an independent tester (a model), on certificates, rights and packages, who saw it once on real processes.

**How it showed.** `rollback --prefix .rights/` was to undo a bad grant. It said "changed 2 keys", and a stolen certificate could write again.

**Cause.** The list of revoked keys lies under that prefix, and `rights list` hides it.

**Fix.** A rollback of a prefix or range leaves that key alone, as it does leased keys. Naming the key alone still rolls it back. Refusing the whole rollback was rejected, since one revocation would then block every later undo of a grant.

**Cost.** None. No rule of the state machine has changed.

**Test.** `a_rollback_of_the_rights_undoes_no_revocation` failed before.
