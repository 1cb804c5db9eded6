# 2510: One refused certificate hid the others

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** While a forgotten job retried with a revoked certificate, a stolen one was tried and left no line in the log.

**Cause.** All refused certificates shared one rate limit.

**Fix.** Each holder has its own. Only a trusted authority can name a holder, and the table has room for 1,024 that were refused lately. Any more share one limit.

**Cost.** None.

**Test.** `one_refused_certificate_hides_no_other_from_the_log`.
