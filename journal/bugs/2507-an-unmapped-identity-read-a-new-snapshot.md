# 2507: An unmapped identity read a new snapshot

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A follower learnt of `identity unmap` by a snapshot. For most of a second it showed the holder its whole new copy.

**Cause.** A read checks its caller again only if the store says that the rules have changed. A follower took that position from the entries, but a snapshot has none for a deleted key, and may come in order of key.

**Fix.** A snapshot counts as a change at its own position.

**Cost.** One read of the rules after each snapshot.

**Test.** `a_snapshot_may_have_changed_which_certificates_count_even_without_an_entry_of_theirs`.
