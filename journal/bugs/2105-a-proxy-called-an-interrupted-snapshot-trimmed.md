# 2105: A proxy called an interrupted snapshot `TRIMMED`

**Fixed.** Found by an independent tester (a model).

**How it showed.** A subscription ended with `TRIMMED` if the proxy's source restarted during its snapshot.

**Cause.** The library begins an interrupted snapshot again, and the proxy reported that as trimming.

**Fix.** The proxy reads a snapshot page by page at one position, so it goes on at any source that has that position.

**Cost.** 2 MiB a round trip.

**Test.** `a_snapshot_and_a_catch_up_have_heartbeats_while_the_source_is_away_and_then_go_on`.
