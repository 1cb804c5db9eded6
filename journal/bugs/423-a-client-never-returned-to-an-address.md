# 423: A client never returned to an address that it was given

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** Three members were moved to spare hosts and back. Running clients followed them there but not back, and then reached
nobody, although all their configured addresses were live.

**Cause.** A library never takes up a member that the caller has left out. It counted all the first members as such.

**Fix.** Only those count that the caller did not give, in all three libraries. It costs nothing.

**Test.** `a_client_returns_to_an_address_that_is_a_members_again` failed in all three languages before the fix.
