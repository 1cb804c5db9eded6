# E6: Clients stayed away long after a black hole (open)

**How it showed.** After 70 s in which connections were accepted and never answered, the Rust client stayed away for 58 s more. The Go and Python
clients have the same rule.

**Cause.** The wait for a handshake doubles without limit, and nothing else is tried meanwhile.

**Test.** `a_handshake_that_gets_no_answer_does_not_keep_the_client_away_after_an_outage` is expected to fail.

**A cure.** Try afresh beside the slow attempt.
