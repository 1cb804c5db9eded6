# 416: A connection stayed denied after a wrong clock was put right

**Found by** an independent tester (a model), who checked every promise.

**How it showed.** A client connected while the replica's clock was outside its certificate's dates. It got `DENIED` for as long as it kept that connection.

**Cause.** The port completes such a handshake, so that it can name the reason. Only admitted connections were reviewed afterwards. A revocation that was undone had the same effect.

**Fix.** Refused connections are reviewed too, and any connection is closed once a new one would get another verdict.

**Cost.** A row in the table for each refused connection, of which the port already bounds the number.

**Test.** `a_caller_that_was_denied_for_the_time_is_admitted_once_that_is_right` got twenty denials before the fix.
