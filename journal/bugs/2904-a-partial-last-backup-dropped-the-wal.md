# 2904: `backup --stale --partial` dropped the WAL in silence

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** With no room for a second store, the backup lacked an acknowledged write that its source held, and exited with 0.

**Cause.** `--partial` is given for the older log, and also excused every error in adding the WAL.

**Fix.** It excuses none. `--without-guesses` leaves the WAL out, and the command then warns. A succession still takes the bare store, since it gets those records in another call.

**Cost.** A script that relied on the fallback fails, with an error that names the new flag.

**Tests.** `a_last_backup_leaves_out_the_wal_only_if_told_to_and_says_so`.
