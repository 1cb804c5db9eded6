# 137: An old snapshot at another path passed for the current volume

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [508](508-stalls-around-moves.md). No release had it.

**How it showed.** A volume held its own anchor. After a reboot, an old snapshot of it was mounted at another path. It voted without a `vouch`, and an acknowledged append was lost.

**Cause.** Since that fix, the inode alone finds an anchor after a reboot. The snapshot brought an anchor that was as old as its data.

**Fix.** The inode alone finds only an anchor on another device, which the snapshot cannot have rolled back.

**Cost.** Where data and anchor share a device, `mv` after a reboot that renumbered it counts as a move again. The two cases have the same bytes at the same paths.

**Test.** A further guard in `a_renamed_folder_keeps_its_anchor_although_a_reboot_has_numbered_the_devices_anew`. Before the fix, that test asserted the opposite for the same folders.
The tester's script passes.

`a_folder_that_is_renamed_after_a_reboot_keeps_an_anchor_on_its_own_device` shows what is left, and is expected to fail.
