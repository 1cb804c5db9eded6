# 531: A burst after a quiet time met a lowered ceiling

**Found by** the player's test `a_burst_that_the_lane_can_carry_is_let_in`, with the change that brought [the ceiling](../admission-in-time.md). No release had it.

**How it showed.** A step from idle to 50,000 appends a second had 2,769 refused.

**Cause.** The ceiling moved only when a command was decided. One late command, such as a replica's own while the cluster starts, lowered it, and an idle lane never raised it again.

**Fix.** It also grows back for the time that the lane was empty.

**Tests.** That one, and `the_ceiling_returns_while_the_lane_is_idle`.
