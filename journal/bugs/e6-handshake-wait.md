# E6: Clients stayed away long after a black hole

**How it showed.** After 70 s in which connections were accepted and never answered, the Rust client stayed away for 58 s more. The Go and Python
clients have the same rule.

**Cause.** The wait for a handshake doubles without limit, and nothing else is tried meanwhile.

**Fix.** Beside a handshake that has taken over 4 s, all three clients start a fresh one every 4 s. Rust keeps the first that is answered. Go and
Python drop both and dial again. The long wait still doubles, for a network that is merely slow.

**Tests.** `a_handshake_that_gets_no_answer_does_not_keep_the_client_away_after_an_outage`, and one like it in each of the Go and Python clients.

**Cost.** Where a handshake takes over 4 s, one more is attempted every 4 s until a connection stands.

**Attacked.** By reading only, in all three clients. At most one short attempt runs beside the long one, it sends no call, and it ends with the long one. Nothing broke.
