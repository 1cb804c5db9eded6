# A share of the cluster's quota for each service

**The problem.** A service may hold 2,500 leased keys by default, and the cluster 50,000. In a test with 400 services, the twenty-first got no lease
at all. Live bytes had the same flaw, at sixteen services. A higher quota of leased keys for the cluster was accepted, and the table's size still applied.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| A table of a million leased keys | Keys of 1 KB would take more than a replica's 1 GiB. |
| A default of 125 | It is right for 400 services only, and wastes nearly all of the table. |
| A service may hold as much as is still free, as at [the client port](fair-port.md) | Services that come one after another each take half of the rest, so about thirty take everything. |
| **Keep half of the quota as equal shares, and give the rest to whoever comes first** | Chosen. [the manual](../docs/operations.md#quotas) has the formula. |

The rule needs only the totals that we already count. Its price is that it keeps a share free for every other service, even for one that has used its
share. So once about half of the cluster's quota is in use, a service needs a quota of its own to grow beyond its share. Commands of earlier versions are judged without it.

A cluster's quota above the size of a table is now refused.

**A wrong guess.** We first checked the share only when a write raised the cluster's total, as the quotas do. Random writes found the hole at once: a
service that overwrites another's keys takes them over without raising the total, and the other then has no room for its share.
