# 4400: A successor could write a request that had been denied

**Fixed.** **Found by** an independent tester (a model), by reading. A test of the replay reproduced it, and nobody has tried real processes.

**How it showed.** A backup reached further than the survivor. The survivor held a request that the cluster had denied, and its service had got the right since. The successor wrote it as a guess.

**Cause.** Requests that the backup has applied were told by their recorded outcomes, and a denial is not recorded.

**Fix.** A command is dropped if a known decision puts it into a slot that the backup has applied. If no survivor knows that decision, it remains a guess like any that may never have committed, and is listed.

**Tests.** `a_write_that_a_backup_has_denied_is_not_guessed`.
