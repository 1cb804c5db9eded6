# 204: An HTTP snapshot ignored its bookmark's position

**Found by** an independent tester (a model).

**How it showed.** 80 to 91 of 100 snapshots at a follower lacked the write whose bookmark they were given.

**Cause.** The route passed on only the bookmark's mark, and a mark can be settled by asking a source, without reaching its position. The client libraries put their session's position in `from`, so they were right.

**Fix.** A snapshot waits for the bookmark's position and for each mark's, also over gRPC, and shares no page that is older. A node that does not get there in a read's time answers `UNAVAILABLE`. Putting the position into `from` would have answered `FUTURE_POSITION` for another log.

**Cost.** That wait. A subscription without a snapshot does not wait, since it misses nothing by beginning early.

**Test.** `a_snapshot_is_no_older_than_its_callers_bookmark` failed against the binary of 0.2.0.
