# 718: A second move held locks back for hours

**Found by** an independent tester (a model), on real processes. The script was lost, so the cause is from reading the code, and was shown again only by the test below.

**Cause.** A wait lasts as long as the longest lock. The present stage of the last wait is stored as a revoked lock, and those stages grow to hours over a day.

**Fix.** Only a first stage counts, since it may be an operator's choice. A restore follows this at every cluster version, and a move from version 3 on. It costs nothing.
By reading, a move during a restore's first stage also let guarded locks be renewed again, and no longer does.

**Test.** `a_second_move_waits_no_longer_than_the_first`.
