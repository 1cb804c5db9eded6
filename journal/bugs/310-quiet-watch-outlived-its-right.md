# 310: An etcd watch of quiet keys outlived its right

**Found by** an independent tester (a model), on real processes of 0.2.0. The watch went on getting progress notifications after its service had lost all rights.

**Cause.** Rights were checked only before events were sent.

**Fix.** A stream also checks each of its prefixes before each round of notifications, whether or not a watch wants them, and before it answers a progress request.

**Cost.** One look at the rights for each prefix, once a second at most and for each progress request. It was not measured.

**Test.** `a_watch_of_quiet_keys_ends_with_its_right`.
