# 213: A follower with fewer rights called a held lock gone

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** Through a follower of `flags/`, a service was told that its lock under `jobs/` had ended, that its lease
had fewer keys, and that its stream did not exist.

**Cause.** The replica left out what any follower on the way may not read.

**Fix.** The answer is made by the author's rights alone, and is `DENIED` if a follower may not read all of it.
`StreamsRequest` now names the author. etcd's listing begins at the granted leases, since it shows no others.

**Rejected.** Refusing only if this very answer has something unreadable. A follower can claim to speak for root, and could
then find the names of streams by trying prefixes, and those of leased keys by trying pages. So streams are judged by rights,
and a lease by all its pages.

**Cost.** `root` cannot list all streams through a follower that may read only some prefixes. A replica of release 0.2.0
still filters.

**Tests.** `a_follower_with_fewer_rights_than_its_caller_refuses_and_hides_nothing` failed before the fix.
`neither_a_transaction_nor_a_lease_gets_past_the_rights_of_its_author_or_its_follower` expected the filtered keys, and now
expects the denial.
