# 2910: A service with only a role had no guaranteed share

**Fixed,** from cluster version 5 on. **Found by** an independent tester (a model), on real processes.

**How it showed.** One service on the default quota filled the cluster, and two sites with the role `pop-*` could not write a kilobyte.

**Cause.** The number of shares was the number of services with rules of their own. The shares of uncompacted history and of purges had the same mistake.

**Fix.** All three now count through `machine/census.rs`. A role names no holders, so each counts from its first write. A role counts as at least two, or the first holder could take everything before a second is known.

| who counts | verdict |
|---|---|
| Services that hold data | A site that has just deleted its keys, or released its lock, would lose its share. Rejected on paper. |
| The known holders, and one more for each role | The known ones would get less than the manual's formula. Rejected on paper. |
| **Services with an account of request IDs** | Chosen. It needs no new row. |

**Cost.** The count is cached until the rights change, and is needed only once the cluster is half full. Below that, a write now skips a division.

**Tests.** `the_holders_of_a_role_have_shares_of_the_quota_even_before_they_write`, `a_holder_of_a_role_leaves_the_others_some_uncompacted_history` and `admins_by_a_role_have_shares_of_the_purges`.
