# 720: The last member of a shrunken cluster set its only store aside

**Found by** an independent tester (a model), in what [115](115-missing-manifest-deleted-the-store.md) had left.

**How it showed.** A cluster shrank from three to one, and that member started once without `manifest`. Putting the file back
did not help, since the rest was in `store.damaged/`.

**Cause.** Its configuration still listed the removed members. The absent note `replicated` could not overrule that, since a
member that has yet to serve lacks it too.

**Fix.** A member that finds itself the only voter makes the note `alone`. With it, a start that finds damage refuses, and
changes nothing.

**Cost.** One more empty file, which release 0.2.0 does not read. A folder of that release is protected only once it has
served under this one. Listing peers in the configuration no longer makes a member that was last alone repair itself: it must
`rejoin`.

**Tests.** `the_last_member_of_a_shrunken_cluster_starts_once_its_manifest_is_back` failed before.
`the_last_member_keeps_its_damaged_store_on_a_disk_without_a_free_byte` now removes the note first, so that it still reaches
the guard that it tests. Its assertions are the same.
