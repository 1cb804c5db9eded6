# 1081: Very many clients or keys cost more than the targets allow

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

- Very many clients raise another service's p99 by 1 to 35 ms. While [130,000 leases end together](../leases-that-end-together.md) it is 100 ms.
- A new follower fills at [only 125 MB/s](../filling-a-follower.md) with small keys.
- Overwrites among tens of millions of keys run at [about a third](../lookups-ahead.md) of the rate among 100,000, since each reads a leaf of the index.

[The figures](../sizes-of-0.4.0.md) have the causes.
