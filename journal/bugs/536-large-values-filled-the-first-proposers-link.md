# 536: Large values entered the lane before the first proposer had them

**Found by** the player's `large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed`. It failed in three of eight histories. No release had it in this form.

**How it showed.** Small appends waited up to 340 ms over a round trip of 200.

**Cause.** A value entered the lane soon after a majority had its pieces. When one link's estimate grew back sooner than the other's, the slower link got the rest of each value at the lane's priority. That left it no
spare rate for the next value's pieces, so it stayed that way: 3 of 64 pieces went ahead. If that link led to the first proposer, every small append queued on it.

**Fix.** That majority must include the first proposer. The wait stays bounded by `AHEAD_PATIENCE`.

**Tests.** That one, now on four seeds of four, and `a_command_waits_for_the_first_proposers_link_too_but_not_for_ever`.
