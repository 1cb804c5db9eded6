# 2702: Replacing a dead member silenced `NoFailureToSpare`

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** One of three members was dead, and the alert was pending. `member replace` cleared it, although only two voters remained until the new host ran.

**Cause.** The rule spares clusters of one or two, which never have a failure to spare, and told them by their number of voters.

**Fix.** It now also fires if a replica has two peers, whether they vote or not. No metric counts the members, so it counts the series of `quorumline_peer_silent`, which release 0.4.0 has too.

**Cost.** It also pages while a cluster grows to three, if the third takes over two minutes to get its vote.

**Test.** The cases "a dead member of three has been replaced" and "two members" in `deploy/alerts.test.yml`. The first failed before.
