# A copy of the cluster answers for a bare position of the original

**Fixed**, but for a clone of whole machines. A vouched copy now jumps, and followers cross a jump with their logs, which removes both objections below. HTTP and the command line also have
[bookmarks](../bookmarks.md). The rest is from before that.

**Why there is no cure.** Let both clusters write one entry after the copy. The logs are dense, so both entries have the same position, p. A request for p is then byte for byte the same from a client
of the original and from one of the copy, and the copy must answer its own. So either the request says more, which is [a session's mark](w9-clients-mixed-histories.md), or the copy must not use p.

**Could the copy's positions jump, as [a restore's](w8-restore-reused-tokens.md) do?** It would then refuse a position in its gap.

- A copy that runs on snapshots holds the same bytes as a cluster that restarts. It could jump only if every restart of all replicas did, and positions are promised to be dense.
- A copy that was vouched for could. But `vouch` is the step of a true move, so every move would leave a gap, against the same promise. A follower also crosses a gap only by a snapshot, so each would drop its log, and cut off the subscribers that are behind.
  That would harm every honest use of `vouch` to guard one that it forbids. `restore` is that jump, for those who want a second cluster.

Neither was built.

The argument covers only a number that the caller gives. A token that we issue can say more, and all now do: a session, the ID of an event, and [a listing's next page](transfer-changes-history.md).

**Test.** `a_bare_position_is_refused_by_a_copy` was expected to fail. It now uses a vouched copy, and its old scenario is `a_clone_cannot_tell_a_bare_position_from_one_of_its_own`.
