# A follower could not be read from its oldest position

**What happened.** The independent check once got no page of a follower's log for a minute. Its record did not say how the calls failed, so we traced it by reading, and did not see it again on real processes.

**Cause.** A follower whose log is trimmed cannot tell whether a stream begins before its copy does. So it passes a read from the oldest position on, and answers from its copy once every source has said `TRIMMED`.
One of its two sources was another follower, which asked its own three in turn. That took so long that the router hedged to the first source again. The last `TRIMMED` then found an attempt still open, and
the code that passes calls on applied the rule for appends: a refusal beside an open attempt is an unknown outcome. The caller got `UNAVAILABLE`, and each retry could go the same way.

**Fix.** A read leaves no doubt, so its refusal stands. We found a second of the kind: the read also waited for a source that it may not use, because that connection had not been checked.

**Test.** `a_follower_learns_that_its_sources_lack_a_read_though_a_hedge_is_open` got `OUTCOME_UNKNOWN` before.
