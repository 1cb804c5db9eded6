# 430: Many uploads at once lost their connection, again and again

**Found by** an independent tester (a model), on real processes, while trying to break the fix of 402.

**How it showed.** Of 100 uploads of 4 MB by one Python client, 73 failed. At 0.2.0 all did. Over plain HTTP/2, the fix of 402 had lowered the number that it takes from over 100 to 80.

**Cause.** Each upload is charged 2.25 MiB, and nothing limited their number. So the port closed the connection, and the library sent them all again.

**Fix.** A new upload gets `BUSY` while its connection is near that point, as etcd's large requests already did. Its data is read and dropped first.
Letting it wait was rejected on paper, since the waiting streams would fill the connection's window.

**Cost.** The data of a refused upload crosses the link twice. Of 100 at once over plain HTTP/2, 28 must retry, where 0.2.0 took all.

**What is left.** Such a connection may still queue 64 MiB. With a memory limit of 256 MiB, ten uploads of 20 MB got it closed. That was not run again after the fix.

**Test.** `one_client_may_begin_more_uploads_than_its_node_has_memory_for` fails without the fix.
