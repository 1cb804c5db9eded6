# 214: A purged key existed at old revisions

**Found by** an independent tester (a model), on real processes of 0.2.0. etcd's `Range` gave it with an empty value. Native counts, comparisons and reads of keys alone took it for present too.

**Cause.** An erased put is still a put in the index. Only its entry says that it is erased, and the etcd API ignored that mark.

**Fix.** A read of the index looks at the entries of the keys that were purged after its position, or of all keys if the table of purges may have forgotten some. Counts and comparisons leave erased entries out,
and so do etcd's ranges and previous values. A native read still gives them as `deleted` with `purged_by`, which a rollback needs.

Rewriting the index at a purge was rejected on paper: it changes a format, and stores that have already erased would stay wrong.

**Cost.** One more look at the machine for each page. Before a purge's position, a pass over the table of purges, and a read of each such entry. It was not measured.

**Test.** `a_purged_key_is_absent_from_the_past`.
