# 4233: A job that starts at a full bucket exits before it prunes

**Fixed.** It was what remained of 2810. **Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** With a stand-in that answers 507, a job with a lower `--keep` exited at its first piece in five starts of six.

**Cause.** A refusal of the first piece is taken for a mistake in the settings, and only a folder's errors counted as "full".

**Fix.** 507 and `QuotaExceeded` count as full. Since servers differ, after any other refusal the job prunes once and asks again before it gives up.

**Tests.** `a_job_that_starts_at_a_full_bucket_prunes_it_whatever_the_server_calls_that`.
