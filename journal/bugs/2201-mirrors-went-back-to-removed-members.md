# 2201: Go's and Python's mirrors went back to removed members

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A mirror followed the replacement of all hosts, and was then trimmed past. It dialled only the removed members, for ever. By reading, it also offered
its first certificate again for a second, and trusted a withdrawn authority.

**Cause.** For each snapshot and after each error it made a new client, from the configuration with which the program began.

**Fix.** In all three libraries it keeps its client, and only subscribes again. The one new client, for a restore, gets the addresses and credentials that are in use.

**Cost.** A mirror keeps its connections after an error, until it is closed.

**Test.** `a_mirror_takes_a_snapshot_from_a_member_that_it_was_not_given`.
