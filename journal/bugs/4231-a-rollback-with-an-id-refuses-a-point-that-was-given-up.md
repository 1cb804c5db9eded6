# 4231: `rollback --archive --id` refuses a point that a successor gave up

**Fixed.** It was what remained of 2807. **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** The command exited with 6 at every repeat. Without `--id` it worked.

**Cause.** Under an ID the command first lets the replica plan, since an earlier attempt may have done so. The library takes any refusal of an ID that it was given for an unknown outcome.

**Fix.** A read finds out first whether the cluster has given the point up. Then no replica can have planned it, and the command sends its own plan under the ID.

**Tests.** `what_a_successor_gave_up_comes_back_unless_it_was_purged`.
