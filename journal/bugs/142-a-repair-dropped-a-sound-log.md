# 142: A repair dropped sound segments, and lost entries that only they had

**Found by** an independent tester (a model), on the store and damage, on real processes. Release 0.2.0 passed the tester's script.

**How it showed.** One replica retained 32 MB, and its peers 2. A bit flipped in its tables. After the repair, up to 28 acknowledged entries were at no replica, and its first position had jumped to the peers'.
With equal retentions it fetched its whole sound log again.

**Cause.** A catch-up ends by fetching the *tail* of the log that too few stores are known to hold. A source that has just started knows of none, so the tail began at that source's first position.
Every salvaged segment that touched the tail then left the log, also the one that began before it. Nobody could fill that hole.

**Fix.** The tail leaves out what was salvaged, and every salvaged segment stays in the log. That removes the rule that chose between the two.

Looking for the same mistake, we found that a repair always dropped the last, unsealed segment, which may be longer than a peer's whole log. Its file must not change, so it is now copied into a sealed one.
A peer's index must then reach that segment's end.

**Cost.** A repair writes up to one segment more before it starts. Without space for that, the segment is dropped as before.

**Test.** `a_repair_keeps_every_sound_entry_however_short_the_log_of_its_source_is` failed before.

An independent tester (a model) then attacked the fix on real processes, and found that a log without any sealed segment was still dropped whole. It is now kept, and takes a peer's index. The test plays that too.
