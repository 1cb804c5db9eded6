# A wall clock that was set back while a follower was stopped understated its staleness

This was left of [W10](w10-follower-staleness.md).

**How it showed.** The follower was stopped for an hour, the clock was set back by as much, and it reported a few seconds.

**Cause.** It saved the time of its last barrier by the wall clock alone, and noticed a step back only if that time was then in the future.

**Fix.** It also saves the machine's uptime at that barrier, with the ID of the boot and any offset that a container has. At a start the copy is as old as the greater of the two clocks says.
The wall clock stays, since it counts a pause of a virtual machine that the uptime may miss. After a reboot, or where `/proc` names no boot, the copy may be of any age:
nothing that the follower can read tells a long stop and a clock that was set back from a short stop.

**Tests.** `staleness_outlasts_a_wall_clock_that_is_set_back_while_the_follower_is_stopped` failed before. `a_copy_is_as_old_as_either_clock_says_and_of_any_age_after_a_reboot` has the other cases.

**Cost.** A follower that reboots while it is cut off reports decades until it reaches a source, and so does one at its first start after the upgrade. It still serves stale reads. Its note goes to version 3.

**Attacked.** A real follower was cut off, and then started in time namespaces that were 1,000 s ahead and behind, and with no boot ID. Each time it reported decades and served stale reads.
Started as usual again, it reported the true 4 s. No reboot was played. Nothing was found.
