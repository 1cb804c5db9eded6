# A removed member that keeps reconnecting puts padding on every link (open)

**Cause.** A replica forgets a removed member's link when its connection ends. The first report on the next one counts as a new link's, and that starts the probe again, which sends trains on all links at once.

**Test.** `a_removed_member_that_keeps_reconnecting_costs_the_other_links_nothing` is expected to fail. With four connections a second and an uplink of 60 Mbit/s, another peer's idle link carries 198 kB/s in place of 74.
It drives the links as a replica does. It was not played against processes, and the effect on appends was not measured.

**Toward a cure.** None was tried. The replica could tell the links which peers are members, and only those would start a probe or get trains.
