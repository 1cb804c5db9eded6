# 2508: The job kept its old certificate

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** "Expires soon" stayed for weeks after a renewal.

**Cause.** Its stream never ends, and only a new call used the new files.

**Fix.** Between two pieces it opens a new stream once its certificate has changed, and drops the old one only if that works.

**Tests.** `a_backup_moves_to_its_renewed_certificate`.
