# 322: `certify` and then `revoke` ended locks and subscriptions

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** The two commands ran back to back for a follower. Another service's clients behind it were `DENIED` for up to a second,
and lost their locks. For a service's own key, the same ended its subscriptions. [727](727-go-and-python-kept-an-old-key-for-seconds.md) had left this second.

**Cause.** Files are read once a second, a revoked key got `DENIED` whoever held it, and the libraries take that as final.

**Fix.** In the nodes alone. On a connection that has opened a pipeline or a subscription, a revoked key gets `UNAVAILABLE` until the port
closes it, which is what a library reports after that too. A revoked key of a follower on the way is `UNAVAILABLE` for every caller. An
append that the revocation overtakes is denied by the log without a reason, so each denied append has its keys checked again. Nothing is
admitted that was refused before. HTTP, etcd's API and new connections still get `DENIED` for their own key.

**Cost.** A follower that lags holds a denial back for up to 500 ms. If it lacks the revocation even then, its caller gets `DENIED`, since
nothing would close a thief's connection. A read that a follower forwards is not checked again, so it can be `DENIED` between the
revocation and its arrival at the follower.

**Rejected, without a trial.** Reading the files again on each denial: three libraries would need it for calls, subscriptions and
transfers, and released ones would still fail.

**Tests.** `a_renewed_service_outlasts_the_immediate_revocation_of_its_old_key` and `a_service_outlasts_the_revocation_of_its_followers_key`,
in all three languages.
The first failed before the fix in all three, and the second was run so in Rust and failed. The tester's script passes.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
