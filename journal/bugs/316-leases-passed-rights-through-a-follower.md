# 316: Calls on leases got past rights through a follower

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A service without rights got an answer to `Leases` through a follower of the whole log. And a follower
that may forward only `web/` kept a lease alive whose key was under `certs/`.

**Cause.** The replica asked whether its caller had any right, and that was the follower. Of the calls on a lease, only a
revoke looked at the keys that are tied to it.

**Fix.** Look-ups of leases and streams deny an author without rights. From cluster version 3 on, a follower needs `forward`
on every key that is tied to a lease which the request names, of either kind. The check visits one key for each of the
follower's rules. If joined keep-alives are denied, each caller's is submitted again alone, so that the others' leases live.

**Rejected.** Answering 0 for such a lease, as for another service's, would tell its owner that it has ended.

**Cost.** One keep-alive that names several leases is denied as a whole. So are those that arrive together on one stream of
etcd's API, which then ends. At cluster version 2 the follower still renews such a lease.

**Tests.** `a_service_without_rights_looks_nothing_up_through_a_follower` and
`a_follower_renews_no_lease_with_a_key_outside_its_prefixes_and_all_others_beside_it` failed before the fix.
`a_follower_needs_every_key_that_is_tied_to_a_lease` covers the machine at both versions.
