# 446: Answers of mixed sizes shut a follower's window

**Found by** an independent tester (a model), on the libraries and followers, with real processes. The fix of 319 caused it, so no release had it.

**How it showed.** With no fault, 40 small transactions a second and five that read 500 kB waited up to 19 s at a follower that was 200 ms from its sources. A lock was lost.

**Cause.** Each open read was charged the largest recent answer, and each answered one credited only its true size. So the window shrank to a few calls, whatever the link could carry.

**Fix.** A read is credited as it is charged. The window then follows the rate of calls.

**Cost.** Small answers just after a large one widen the window by up to seven times that one's size, for about a horizon. Another tester then measured two to five times more delay for other services beside a flood of mixed reads, and up to 3.6 s.

**Test.** `answers_of_mixed_sizes_do_not_shut_the_window_on_an_empty_link` fails without the fix. In the tester's script, the worst large transaction now takes 0.4 s.
