# 210: A node that was behind delivered entries from before `from_time`

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** A subscription from a time, at a follower that had just started, got an entry that was a second older.

**Cause.** The time lay beyond the node's head, so it resolved to that head, and all later entries counted. A plain read had the
same fault in small: it searched up to one head, and read up to a later one.

**Fix.** A subscription first passes a barrier, unless the node's log has reached that time. A read whose time lies after every
entry returns an empty page at the head that it searched.

Filtering by time during delivery was rejected. A subscriber that reconnects gives a position, and would lose the filter.

**Cost.** A subscription from about now takes one barrier, and a node that is cut off does not open it.

**What is left.** A stale read is of its node's log, so its `next` may lie before earlier entries that the node lacks. A time in the
future stands for now, as the API says.

The testers also saw reads by a time near the present differ from the final log. The two heads can cause that, and so can bug 237.
We did not replay their record.

**Test.** `a_node_that_is_behind_delivers_nothing_from_before_the_time` failed before. The two heads have no test of their own.

`a_stale_read_by_time_at_a_node_that_is_behind_leads_to_no_earlier_entry` shows what is left, and is expected to fail.

## In release 0.4.0

Fixed by [the redesign](../points-between-requests.md): every read by time waits until its node's log has passed that time, so a cut-off node refuses. `a_stale_read_by_time_at_a_node_that_is_behind_leads_to_no_earlier_entry` was an expected failure, and passes.
