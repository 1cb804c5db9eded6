# 408: An overfull table of leases refused every write

**Found by** an independent tester (a model), on real processes. A put with a time to live over a held lock took the full table past its size. Then even deletes got `TABLE_FULL`.

**Cause.** The revoked lock's reservation was not counted, and every write asked whether the table was within its size.

**Fix.** From cluster version 3 on, a request is judged by its net growth, reservations included, and refused only if it grows a table beyond its size. The same goes for the table of rights.

**Cost.** A batch that has leases or rights is sorted by key. At version 2 an overfull table still waits for a lease to end, or for the raise.

**Test.** `a_full_table_of_leases_refuses_only_what_makes_it_grow`.
