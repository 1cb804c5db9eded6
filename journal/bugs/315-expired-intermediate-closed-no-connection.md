# 315: An expired intermediate closed no connection

**Found by** an independent tester (a model), on certificates and rights.

**How it showed.** New connections were denied, but an open one went on writing. Nothing had warned of the date.

**Cause.** The review of open connections looked at the dates of the first certificate only, and verified the chain again only if `authority.pem` had changed.

**Fix.** One function now judges a chain, at the handshake and at each review. It verifies again whenever one of the chain's dates has passed. Intermediates count for the `caller` metric and its warning.

**Rejected.** Closing at the chain's earliest date would cut off a caller that sends along an expired cross-certificate which it does not need.

**Cost.** A few comparisons for each connection and second.

**Test.** `a_callers_intermediate_is_reported_before_it_expires_and_then_loses_its_connection` failed before the fix. It replaces a test that checked only the refusal of a new connection, which it checks too.
