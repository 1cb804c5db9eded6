# 431: A connection that sent all the time was closed for a missed ping

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 402. No release had it.

**How it showed.** An upload at 1 KB/s, whose client read its socket only when it lacked window, was cut off after 605 s.

**Cause.** Our own HTTP/2 server pinged every 300 s. Hyper's, which it replaced, pinged only after 300 s without input.

**Fix.** Any input restarts that time.

**Cost.** One look at the clock for each read of the socket.

**Test.** `a_client_that_reads_nothing_is_given_up_only_once_it_sends_nothing`, which was not run without the fix.
