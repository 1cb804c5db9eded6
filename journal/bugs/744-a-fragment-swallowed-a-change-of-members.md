# 744: A fragment swallowed a change of members

**Found by** an independent tester (a model), by reading, before release 0.3.0. We reproduced it on a real process.

**How it showed.** If a pipeline's first call after a change of members was a large upload, the client never heard of that change on it. The
pipelines to other replicas hid that, so it took a client with one connection.

**Cause.** The replica put the members into its next message, and counted them as told. That could be the empty fragment which says that an
upload is arriving. All three libraries ignore a fragment's other fields, as the protocol says.

**Fix.** Only a whole response carries the members. They now come when the upload ends, at the latest.

**Test.** `a_pipeline_tells_of_a_new_member_although_its_next_call_is_an_upload` failed 5 of 5 runs without the fix.
