# 309: A lease outlived the right to its keys

**Found by** an independent tester (a model), on real processes. A service that had lost a prefix kept its etcd lock there alive, and deleted its key by a revoke.

**Cause.** Renewing or ending a lease asked only for its owner, or for the right to its own key. Keys tied to a lock had the same fault.

**Fix.** From cluster version 3 on, a service can neither renew nor end a lease that has a key which it wrote and may no longer write. That includes ending a lock by writing its key. The lease runs out.
Asking for the right to every key would let `root` break a service's lease just by tying a key to it.

**Cost.** A renewal by a service with limited rights looks at the name of each key of the lease, and each write pays one more lookup in the table of leases. This was not measured.

**Test.** `a_service_neither_keeps_nor_deletes_its_key_through_a_lease_once_it_has_lost_the_right`.
