# A follower that was behind hopped between its sources, and never got a page

**How it showed.** On a busy host, in the lab's `ci-followers`, a follower stood at position 48 for 15 s while the log grew to over 1,000.

**Cause.** A follower left any source that was half a second late, whenever its favourite for calls changed. One that is behind finds every source late. It moves only by pages of 256 KiB,
and each move threw away the page under way, and began on a connection whose window was still small.

**Fix.** Each move doubles the time that the follower gives the next source, from 0.5 to 16 s. That ends once it has caught up, or the source has sent all it has. A source that hangs up or refuses is still left at once.

**Tests.** `a_follower_that_is_behind_gives_a_new_source_time_to_deliver` got no page in a minute before. `a_follower_does_not_stay_with_a_source_that_has_nothing_more`.

**Cost.** A follower that has moved six times without catching up can stay with a source that crawls for 16 s, though another has become sound.

**Attacked**, by reading only, and no hole was found. An error or a closed connection ends the stay at once, the search for a source that has not trimmed overrides it, and a source that is cut off or behind ends it with its first
response. Moves count even if nothing was heard. So after an outage in which the favourite kept changing, the 16 s can also be spent on a source that is silent, for as long as its connection stays open.
