# 407: A callback hung Python's blocking clients

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** A callback on the future of `keep_alive` made a call. Every blocking client of the process hung, and no
holder learned that its lock was lost. Also, a loop over a subscription went on after another thread had closed it.

**Cause.** Callbacks ran on the one thread that runs the clients, so the call waited for itself. `close` only ended the
current stream, as a failover does, so the loop opened another.

**Fix.** The futures that users get pass their callbacks to a second thread, in order. Raising an error for such a call was
rejected, since any slow callback would still stop the renewals. A closed subscription, consumer or observer raises `Closed`,
also in a wait that is under way. Go's subscription is not for concurrent use, and Rust's has no `close`.

**Cost.** One more thread. A callback that blocks delays later callbacks. A Python subscription can no longer be used after
`close`.

**Tests.** `test_the_callback_of_a_future_may_make_calls` and `test_closing_a_subscription_ends_the_wait_of_another_thread`.
Before the fix the first hung, and the second failed.
