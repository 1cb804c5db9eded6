# 4150: Revoked fingerprints pushed a peer's key out of the membership check

**Fixed** from cluster version 5 on. **Found by** an independent tester (a model), by reading.

**How it would show.** After 256 more keys had been revoked by their fingerprints, a replica that had missed the revocation of a peer's key would accept that key again. Nothing said so.

**Cause.** The members' copy of the list had the last 256 keys that may be peers'. A bare fingerprint may be one, and it was the only way to revoke an outside certificate's key ([981](981-a-foreign-certificate-was-not-revoked-by-its-file.md)).

**Fix.** The copy has the keys that are noted as members', and then the *first* of the bare ones. So a bare fingerprint displaces nothing. Outside certificates are revoked by their files, and take no room.
Revoking a listed key again by its file adds its holder to its note. The command names each key that has no room.

The choice depends on the cluster version, because each replica proposes a change whenever the copy differs from its own choice. Two releases that chose differently would never stop.

**Rejected.** Copying the whole list, of up to 7,000 keys. The copy is in every checkpoint, and in every answer to a membership check.

**Cost.** None. The bound of 256 stays.

**At version 4** the choice cannot change, but the list's order can. `certificate revoke` now keeps the members' keys last, where both releases choose them. A peer's key that was revoked by a bare fingerprint can still be pushed out.
Putting later ones first would save it, and would make version 5 drop it at the raise.

**Tests.** `keys_of_unknown_holders_push_out_neither_a_members_key_nor_each_other` and `at_version_4_keys_of_unknown_holders_push_out_no_members_key`.
`at_version_4_keys_of_unknown_holders_do_not_push_out_each_other` is expected to fail.
