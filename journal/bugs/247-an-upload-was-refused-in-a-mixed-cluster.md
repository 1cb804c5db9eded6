# 247: In a mixed cluster, an upload was refused and then published

**Found by** an independent tester (a model), on real processes, who was asked to break the fix of [101](101-an-object-went-back.md).
The only writer's attempts went to a new node, to one of 0.2.0, and to a new one. The third got `CONDITION_FAILED`, and the second then published.

**The cause.** Release 0.2.0 overwrites the marker with an empty one, or sweeps it. That was taken for another writer's upload.

**The fix.** An attempt takes the claim back if the marker's last put is empty, and the key has not been written since the claim. That ends the old
node's attempt. It does the same before it reports a failed publication. Waiting for that attempt was rejected on paper: its node may have died.

**The cost.** An attempt that has lost its claim reads up to two histories each time, and commits once or twice more. A retry can end another writer's
upload at a node of 0.2.0, as it did in that release.

**What is left**, by reading. A node of 0.2.0 heeds no recorded outcome, so an attempt that begins there later can still publish. A follower that does
not keep the key sees such a marker only until it is swept.

**Test.** `a_retry_takes_over_from_an_attempt_at_release_0_2_unless_the_key_was_written`. A claim that is lost during the chunks, or after the seal, has no test.
