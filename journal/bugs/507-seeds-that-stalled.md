# Seeds that stalled, and were never traced (open)

**Found by** our own sweeps of the simulator. None failed a check of safety. [The earlier entry](three-seeds-stall.md) has the first three.

**What we played again.**

| seeds | result |
|---|---|
| Histories 0 to 179 of plan 98008384, with old disks | Only 21 fails. It is "stuck before writes resume", after the keys have been deleted from three full disks. |
| 95006524 and 95006560, as chains | Both pass. |
| 310006506 and 310002075, which passed the bound on work | Both pass. |

Any change of the code gives a seed another history, so those passes do not show a cure.

**Cause.** Still not traced, and no fix was tried.

**Test.** `three_small_full_disks_recover_in_every_history` is expected to fail, and accepts no other failure than these two stalls. Its first version pinned history 21, which passed once other fixes had landed.
Of the same 180, only 66 then failed, "stuck before every key is deleted". So it now plays up to 1,000 histories until one stalls. We have not ruled out that these reach a documented limit which the simulated operator does not know.
