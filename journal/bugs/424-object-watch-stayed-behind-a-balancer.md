# 424: Behind a balancer, a wait for an object stayed at a cut-off follower

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** One address stood for two followers, and the one in use lost its source. `object watch` and Rust's `next_object`
never got the next version. Go and Python did.

**Cause.** The fix of [406](406-object-watch-stayed-at-a-cut-off-follower.md) looked only at which address was the favourite. The link had
moved to another connection of the same address, but in Rust an open call keeps the old one alive.

**Fix.** A wait begins again once its link has given up its connection. That covers a silent node too, which the tester had once seen
to end a wait. We did not reproduce that. It costs nothing.

**Test.** `a_wait_for_an_object_leaves_a_cut_off_follower_behind_its_one_address` failed in Rust before the fix.
