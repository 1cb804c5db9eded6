# 403: etcd's grant and compaction hung at a full follower

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A follower with a full disk forwarded `LeaseGrant` and `Compact`, and never answered them.

**Cause.** Both waited for the follower's own store without end. So did the further pages of a write's results.

**Fix.** After 2 s a grant takes its header's revision from a look-up at the source, and a compaction is answered without
the store. The wait for further pages ends after 7 s with etcd's time-out, which leaves the outcome open.

**A second fix.** A follower that was so far behind then answered a serializable read at a revision whose compaction it had
acknowledged. Until it restarts, a node now remembers the highest such compaction, and its queries refuse what lies below. The last
lines of the test check that, and failed before.

**Test.** `a_full_follower_answers_etcds_grant_and_compaction` failed before the fix. The wait for pages has no test.
