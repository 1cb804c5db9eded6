# 440: Revoking a certificate left its etcd waiter in the queue

**Found by** an independent tester (a model), on real processes, at a replica and at a follower.

**How it showed.** A service waited in `Lock` with its old certificate, which was then revoked, and kept its lease alive with the new one. Its key
stayed first in the queue, and nobody got the lock. An upload that was ended in that way left its chunks.

**Cause.** The node cleaned up with the caller's key, which the node and the log both refuse once it is revoked.

**Fix.** Those two requests now name no key of the caller (`Caller::for_clean_up`). The service's rights and a follower's own key are judged as before.
The revoked key gains nothing: the node makes both requests, each is conditional on what that call or upload wrote, and nobody sees the
answer. The write that joins the queue still names the key.

**Cost.** None.

**What is left.** If the outcome of the joining write is unknown and the key is revoked before the retry, the node never learns what to delete.
`a_waiter_that_is_revoked_while_its_write_is_in_doubt_leaves_the_queue` shows that on real processes, and is expected to fail.

**Tests.** `a_waiter_whose_certificate_is_revoked_leaves_the_queue_and_a_holder_stays` and `an_upload_whose_certificate_is_revoked_leaves_no_chunks`
failed before the fix. The tester's script passes at a replica and at a follower.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
