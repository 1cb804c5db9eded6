# 2500: A revoked identity wrote through a follower

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A rule matched a certificate's SPIFFE URI, and an operator revoked its DNS name, or its key. Replicas refused it. Through a follower whose feed stood still it went on writing, and read new values.

**Cause.** A node judged all of a certificate's identities and its key, but only the matched identity travelled with a call. So there were two lists of what can be revoked, and they differed.

**Fix.** There is one list of prints for each connection. The node judges it, and it travels whole, to the source and into the log. A certificate of our own CA has its identities on that list too, where `identity revoke` used to
ignore them. The exception is the common name that we write ourselves: `identity revoke cn:root` would otherwise lock every operator out for good.

A source answers `DENIED` for the author's revocation, and `UNAVAILABLE` for a follower's, so it must know where the author's prints end. The first is repeated after them. A print of zero as the mark would have matched a listed
fingerprint that begins with zeros, and a new field would have been dropped by a follower of 0.4.0 on the way.

**Rejected.** Refusing to revoke an identity that no rule matches. That leaves the key, and rules change.

**Cost.** A write with an outside certificate grows by 8 bytes for its key and for each further identity. A certificate with over 127 identities is refused, since the list must have a bound and may not be cut.
No format changes, so it holds at cluster version 4. A follower of 0.4.0 still sends one print, and a source of 0.4.0 reads the first eight.

**Test.** `any_identity_and_the_key_are_revoked_through_a_follower_that_has_not_heard_of_it`.
