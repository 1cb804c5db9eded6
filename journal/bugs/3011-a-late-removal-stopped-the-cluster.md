# 3011: A removal that had timed out landed later, and stopped the cluster for good

**Fixed**, at both cluster versions, once the replicas run this release. **Found by** an independent tester (a model).

**How it showed.** `member remove c` timed out, because its replica `a` was cut off just then. The repeat was refused. Later `b` was lost and `a`'s link healed. The old removal landed, which left `a` and the dead `b`.

**Cause.** The live majority was checked when the change was proposed. The change then waited in the lane, guarded only by the members' version, which a refusal did not raise.

**Fix.** A refusal raises the version, and so does a command that changes nothing. Without any later command, the members that signed the removal void it when they lose its asker. [The design](../late-commands.md) has the options that fail, among them an expiry by slots, and the cost.

**Tests.** `a_removal_that_has_waited_does_not_land_when_the_leaver_is_needed`, `a_later_command_voids_a_removal_wherever_it_waits` and `a_removal_that_is_refused_voids_one_that_is_on_its_way`.
