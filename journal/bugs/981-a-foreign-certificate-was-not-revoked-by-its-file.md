# 981: An organisation's certificate could not be revoked by its file

**Fixed.** **Found by** a tester (a model), who followed `docs/identities.md`.

**How it showed.** `quorumline certificate revoke FILE` failed with "neither a service's certificate nor a peer's".

**Cause.** That check keeps an operator from revoking a server's or an authority's key to no effect. It knows only our own names.

**Fix.** At first only the document changed, to give the key's fingerprint. That [crowded out peers' keys](4150-revoked-fingerprints-pushed-out-a-peers-key.md).
The command now takes any certificate that a TLS client may use, unless it is an authority's.

**Test.** `any_identity_and_the_key_are_revoked_through_a_follower_that_has_not_heard_of_it`.
