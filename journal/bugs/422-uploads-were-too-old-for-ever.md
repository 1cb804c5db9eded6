# 422: A client that only uploaded got `ID_TOO_OLD` for ever

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A Go or Python publisher was cut off while 51,000 other clients came. Every later `put_object` failed.

**Cause.** An upload's ID had become [a request ID](101-an-object-went-back.md). Only Rust dropped its identity when an upload was
refused as too old, and each try kept the identity from going idle.

**Fix.** Go and Python drop it too, so one upload fails and the next succeeds. It costs nothing. The libraries of release 0.2.0 keep
the bug against newer nodes, until they make a plain append or rest for 60 s.

**Test.** `appends_uploads_and_an_ordered_stream_go_on_after_a_crowd_of_other_clients` failed for the second upload in both before.
