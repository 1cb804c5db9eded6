# 430: Many uploads at once lost their connection, again and again

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 402.

**How it showed.** Of 100 uploads of 4 MB by one Python client, 73 failed. At 0.2.0 all did. Over plain HTTP/2, the fix of 402 had lowered the number that it takes from over 100 to 80.

**Cause.** Each upload is charged 2.25 MiB, and nothing limited their number. So the port closed the connection, and the library sent them all again.

**Fix.** A new upload gets `BUSY` while its connection is near that point, as etcd's large requests already did. Its data is read and dropped first.
Letting it wait was rejected on paper, since the waiting streams would fill the connection's window.

**Cost.** The data of a refused upload crosses the link twice. Of 100 at once over plain HTTP/2, 28 must retry, where 0.2.0 took all.

**Test.** `one_client_may_begin_more_uploads_than_its_node_has_memory_for` fails without the fix.

**The second fix** removes that regression. A connection without gRPC could still queue 64 MiB, and each upload was charged for chunks that it did not have.

- Such a connection now has a window of 16 MiB in all, and down to 4 while memory is short. A connection's window shrinks by granting less, so no client can race with that.
- An upload is charged 128 KiB, and each chunk while it is under way. The uploads of one service share 128 places for chunks.

**Its cost.** Eight stuck streams, or two while memory is short, hold up the other request bodies of a connection without gRPC. One service uploads at most 16 MiB at a node in the time of a commit.
Neither was timed. `BUSY` remains for when the port is half full, which by calculation takes several hundred uploads at once.

**Its test.** Without it, `many_uploads_share_one_connection_of_plain_http2` had over half of its 120 uploads refused.
Go's client was also run once for each row, against a development build on a busy machine.

| uploads on one connection | memory limit | taken now | taken by 0.2.0 |
|---|---|---|---|
| 100 of 4 MB | 1 GiB | all | all |
| 300 of 2 MB | 1 GiB | all | 77 |
| 10 of 20 MB | 256 MiB | all | all |
| 40 of 4 MB | 256 MiB | all | 22 |
