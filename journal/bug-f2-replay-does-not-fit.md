# F2: After a crash of all, the replay does not fit (open)

**How it showed.** Three replicas on disks of 256 MiB, whose checkpoints were slow, took large appends with failed conditions and were then killed. They held one key, and committed nothing
after any number of restarts. Seeds 77018290 and 77028676 showed it too. One of 400 fresh seeds with small disks, 63018359, ends in the same state: a crash, a WAL of 915 KB on a disk of 1 MiB, and an empty store that cannot take its next slot.

**Cause.** `Space::pay_for_slot` asks for the most that a slot may cost. Once the slot is applied, only its true cost stays promised, which for a failed condition is next to nothing. The WAL then
takes the rest. After a crash the store must pay the upper bound again, and only applying that slot could free the WAL.

**Test.** `what_was_applied_before_a_crash_of_all_can_be_applied_again`, expected to fail. The first slot asks for about 60 KB, and the WAL leaves under 45 KB.

**Towards a cure.** None was tried.

- Keep room for the replay: the highest, over the slots that are applied and not synced, of a slot's upper bound plus the true cost of those before it. That is one running figure for each checkpoint.
  Both the WAL and the reported room must leave it out, or credit is given for room that the WAL will refuse.
- Or judge the conditions before paying, so that a replay asks for the true cost, which was kept. That must go command by command, since one command of a slot can change the next one's outcome, and readers see a slot whole.
  Only this way would also free a cluster that is stuck already.
- [F1](bug-f1-wal-crowds-out-every-store.md) is the same want of room, for slots that were never applied.
