# 214: A purged key existed at old revisions

**Found by** an independent tester (a model), on real processes of 0.2.0. etcd's `Range` gave it with an empty value. Native counts, comparisons and reads of keys alone took it for present too.

**Cause.** An erased put is still a put in the index. Only its entry says that it is erased, and the etcd API ignored that mark.

**Fix.** A read of the index looks at the entries of the keys that were purged after its position, or of all keys if the table of purges may have forgotten some. Counts and comparisons leave erased entries out,
and so do etcd's ranges and previous values. A native read still gives them as `deleted` with `purged_by`, which a rollback needs.

Rewriting the index at a purge was rejected on paper: it changes a format, and stores that have already erased would stay wrong.

**Cost.** One more look at the machine for each page. Before a purge's position, a pass over the table of purges, and a read of each such entry. It was not measured.

**Test.** `a_purged_key_is_absent_from_the_past`.

## At a follower that lags behind the purge

**Found by** a tester (a model), on real processes of 0.3.0. A follower that was down during a purge is sent the key's entry already erased. Until it reached the purge itself, a read showed the key as purged and a count included it.

**Cause.** Counts looked at the entries only of the keys in the follower's own table of purges, which is behind its entries.

| option | verdict |
|---|---|
| Add the purge to the table when the erased entry arrives | Rejected on paper. The store would take that purge for done, and so spare a value that another source sends later. |
| Look at every entry in every count at a follower | Rejected on paper: a count would read all values. |
| Save the highest purge that an entry names | It needs a new field, and misses the folders that 0.3.0 wrote. |
| **Keep that number in memory, and doubt the table after each start** | Chosen. |

**Fix.** A follower's counts look at every entry while its position is before the latest purge that an entry has named. They also do so from its start until its first barrier has passed, by when it has reached every earlier purge.

**Cost.** Counts and reads of keys alone are slower at a follower that has restarted and is cut off. It was not measured.

**Test.** The fault `BehindPurge` in `every_node_and_interface_agrees_with_a_model_under_random_requests_and_faults`, before and after a restart.
