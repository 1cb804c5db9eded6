# Three seeds stall for reasons that are not traced (open)

[507](507-seeds-that-stalled.md#which-seeds-are-still-untraced) has the present state. The rest is as it was written.

[The last sweep](../../journal/runs-up-to-0.2.0.md#seeds-of-the-simulator) found them. None failed a check of safety, and commits went on in each. Each may be a fault of the simulator. No fix was tried.

| seed | how it ends | test |
|---|---|---|
| 97052938 | One replica listens only to a removed member, and stays at slot 7 of 69. It resembles [97020092](../simulator.md#seeds-that-fail-for-the-simulators-own-sake). | `a_replica_that_listens_only_to_a_removed_member_catches_up` |
| 97056643 | A lagger in a star is still at slot 112 of 2,336 after 90 s, in the symmetric mode. | `a_lagger_in_a_symmetric_star_becomes_current_under_load` |
| 98008384, with copied files | Three disks of 512 KiB are still full after 270 s of deletes. | `three_small_full_disks_delete_their_keys_in_time` |

The tests replay those seeds, so one that comes to pass after a change proves nothing.
The third has passed since [the WAL's recovery changed](failed-sync.md), which shifts every later draw. We do not count it as cured.

The first two have passed since [revoked leases](../revoked-leases.md) changed the load and its outcomes. They are not cured either. At `60c0e52c` we kept each plan and drew other histories, as `Plan { seed, ..plan }`:

| plan | histories | failures |
|---|--:|---|
| 97052938 | 273 | Seeds 55 and 289 are stuck before an idle cluster agrees, and 276 before everyone votes and answers. |
| 97056643 | 34 | Seed 212 passes the bound on work. |

We did not check that these share the causes of the originals.
Since [the anchor](../anchor.md) replaced most of the handshake, 800 histories of the first plan pass, with and without moved volumes. Nobody traced why. `no_other_history_of_the_world_with_the_removed_member_stalls` plays 300 of them.
The second plan takes several seconds for each history, and has no such test.

**Seed 97052938 itself was the simulator's own fault.** Replica 2 was rolled back, and the simulator then dropped every packet for it that did not come from a witness of that. Its only witness was then removed.
At `04e1767b`, a trace of five seconds with every link healed shows 2,723 messages for it from the removed member, and none from any other.

**Since laggers [fetch only their gaps](../only-the-gap.md),** histories 200 to 233 of the second plan all pass. Of histories 0 to 39 of the third, 21 is "stuck before writes resume" at `b94697c8`. It is not traced.
