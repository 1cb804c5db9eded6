# W7: `lock` missed processes that `/proc` hides

**How it showed.** With `hidepid`, as systemd's `ProtectProc` sets it, a child that had made itself untraceable ran on beside the next holder.

**Cause.** The guards found descendants only by listing `/proc`.

**Fix.** They also read `/proc/self/task/*/children`, which names hidden children. A guard adopts the orphans of each process that it kills, so that reaches all of them in turn.

**Test.** `a_descendant_is_killed_though_proc_hides_it`.

**Cost.** None. It needs a kernel with `CONFIG_PROC_CHILDREN`, which the usual distributions have.

**Attacked.** By reading only: hidden grandchildren, orphans and processes that start during the sweep all become children of a guard, and are found in its next round. Nothing was found.
