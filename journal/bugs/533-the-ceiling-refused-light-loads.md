# 533: The lane's ceiling refused light loads

**Found by** two tests on a busy machine, with the change that brought [the ceiling](../admission-in-time.md). No release had it.

**How it showed.** Beside a flood of conditions, another writer got `BUSY`. And on a starved host with 160 appends a second, the backlog of an outage got `BUSY` until its time ran out.

**Cause.** The ceiling counted an append's extra work as bytes, so one heavy transaction filled it. And a starved replica under a light load has decided little, so its ceiling fell to 64 KiB and its
queue to half of that, which says nothing of what it could take. That run also committed almost nothing for 16 s after three reboots, and we did not separate the two causes.

**Fix.** The ceiling counts only bytes, since work has its own window. Its floor is 256 KiB, which is about a second's work at a tenth of a core. The queue keeps its earlier floor of up to 1 MiB.
The figures in the ceiling's entry were measured before this fix.

**Tests.** `a_flood_of_conditions_holds_up_another_writer_for_under_two_seconds_on_a_busy_host`, and `a_moved_volume_and_a_reboot_while_a_voter_is_away` on a busy machine.
