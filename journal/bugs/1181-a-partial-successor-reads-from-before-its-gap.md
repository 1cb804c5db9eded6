# 1181: At a partial successor, a read from position 0 begins before the gap

**Fixed.**

**Found by** the world `successor-of-three` of [the independent check](../../audit/README.md), in one of its first eleven runs.

**How it showed.** The survivor had jumped to position 757 and was still fetching the older log, so `restore --succeed` asked for `--partial`. It was also given a backup that ended at 328.
The successor's `status`, and its errors, name 758 as the first position kept. But a read from 0, which means "the first that is still kept", gave positions 1 to 328, and the next page got `TRIMMED`.
The check's reader then began again from 0, and went round for a minute. A subscription from 327 also gets 327 and 328, and then `TRIMMED`. It repeated from the kept disks, with one member.

**Cause.** Segments from before a gap stay readable, and a read from 0 tried position 1 first. It moved on to the first position only if that was trimmed.

**Fix.** It asks for position 0, which is always trimmed, and so starts where the error says. The check reads from 0 again.

**Test.** `a_read_from_0_begins_behind_the_gap_of_a_partial_backup`.
