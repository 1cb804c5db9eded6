# 2911: A fleet with one role lost all its request IDs

**Fixed,** from cluster version 5 on. **Found by** an independent tester (a model), on real processes.

**How it showed.** 4,200 hosts had their rights from `host-*`, and each wrote once. The first host's retry, and a first send under an ID that it had taken earlier, got `ID_TOO_OLD`. The table was a tenth full.

**Cause.** The accounts of services without rights are closed once there are 4,096, all at once. That looked only at services' own rules, so a role's holders counted as gone.

**Fix.** Holders of roles and former services are counted apart. The 16,384 holders and the 2,048 former services that wrote last keep their accounts, and only the idler ones are closed.
That matters for former services too. Closing raises the watermark of all services without an account, and a role's holders cannot be given one in advance. Closing the idlest keeps that watermark old.

| option | verdict |
|---|---|
| Never close a holder's account | A role has any number of holders, and an account takes about 3 kB by a count of its nodes. Rejected on paper. |
| Close those that were born first | It would close a busy, long-lived client. Rejected on paper. |
| **Close those that wrote longest ago, at every 512th new account** | Chosen. The trigger follows from the rows alone, so a restart changes no outcome. |

**Cost.** Up to about 19,000 accounts beside those with rules, where there were 4,096: some 45 MB more for a fleet of that size. Each eviction searched all accounts for the largest, so their sizes are now kept in two flat lists. That adds two stores to each request. Neither was timed.

**What stays.** Beyond 16,384 holders the idlest lose their IDs, safely. A follower that may forward for a role can invent that many names.

**Tests.** `a_fleet_that_is_larger_than_the_table_of_rights_keeps_its_request_ids` and `of_endless_holders_and_former_services_only_the_idlest_lose_their_ids`.
