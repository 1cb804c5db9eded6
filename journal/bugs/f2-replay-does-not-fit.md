# F2: After a crash of all, the replay did not fit

**How it showed.** Three replicas on disks of 256 MiB, whose checkpoints were slow, took large appends with failed conditions and were then killed. They held one key, and committed nothing
after any number of restarts. Seeds 77018290, 77028676 and 63018359 showed it too.

**Cause.** `Space::pay_for_slot` asks for the most that a slot may cost. Once the slot was applied, only its true cost stayed promised, which for a failed condition is next to nothing. The WAL then
took the rest. After a crash the store had to pay the upper bound again, and only applying that slot could free the WAL.

**Fix.** The WAL leaves room for the dearest slot that is applied and not yet synced. That is enough for them all: a crash gives back what each slot really took, and the replay takes the same again.
It is part of [the rule that cured F1](f1-wal-crowds-out-every-store.md). The reported room does not leave it out, since it lasts only until the next checkpoint, and a low report would refuse appends that need only wait.

**Test.** `what_was_applied_before_a_crash_of_all_can_be_applied_again`.

**Cost.** On a disk that is nearly full, batches may wait for a checkpoint. A cluster that is stuck already is not freed. Only judging the conditions before paying would do that, which needs the store's index where the replica has no I/O.

**Attacked.** By reading. The last resort could take the room for the replay too, and [no longer does](f1-wal-crowds-out-every-store.md). A decision that a full WAL left out is only found again from the registers.
