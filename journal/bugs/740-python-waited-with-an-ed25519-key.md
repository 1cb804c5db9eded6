# 740: Python waited in vain with an Ed25519 key

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** With an Ed25519 `service.key` or `server.key`, which the manual allowed, each Python call waited until its timeout.

**Cause.** The TLS in gRPC for Python does not offer Ed25519 in handshakes. The files were checked with Python's OpenSSL, which takes it.

**Fix.** `Credentials` refuses such a certificate at once, so it cannot replace a good one either. The manual states the limit. A client
cannot see a server's key when the handshake fails, and its other addresses may work. So that call still ends at its timeout, as with any
failure of TLS, but its error now names Ed25519 as the thing to check.

**Rejected, without a trial.** Refusing an Ed25519 `server.key`: clusters that have one work with every other client.

**Tests.** `test_an_ed25519_key_is_refused_at_once` and `test_a_servers_ed25519_key_is_named_as_the_likely_cause` failed before the fix.

**Sooner.** The client now also logs that reason at the first failed handshake, once for each address, as a warning of the logger `quorumline`. Failing the calls at once was rejected on paper:
the same alert can come from a proxy, or from one of several replicas behind one address. `test_a_servers_ed25519_key_is_logged_before_any_call_times_out` failed before.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
