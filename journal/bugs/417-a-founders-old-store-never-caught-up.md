# A founder whose store was from before the cluster grew never caught up

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** `store/` was put back to when the founder was alone, beside a current WAL. The replica never learnt of the other members.

**Cause.** A replica listens to members that it does not know only once it has stalled, and an idle majority shows that it has not. By its store the founder was that majority. It looked idle, since its WAL had dropped the later slots.

**Fix.** Idleness is no evidence while the WAL has retired slots that the store lacks. It costs nothing.

**Test.** `a_founder_whose_store_is_from_when_it_was_alone_catches_up` failed before.
