# A denied request leaves nothing behind

**The problem.** A follower's key with only `forward flags/` sent 50,000 appends under invented names. All were denied, but each denial
was recorded in an account for its name. The table of clients evicts from the account that holds the most, and among 50,000 accounts
of one client each, that is any honest service with two. In our test on `0c7d923`, an honest service's third new identity
already got `ID_TOO_OLD`. Accounts were never removed, so the harm outlived revocation, restarts and restores.

**Why denials were recorded.** A recorded refusal is final: every later copy of the request gets the same answer. Without the record, a copy
that is still on its way can be written if the right is granted first.

Options, all weighed on paper:

| | why not |
|---|---|
| Record denials only for services that have some right | The thief then uses real names, and evicts the IDs of a service whose keys it may not even forward. |
| Keep denials in a small table of their own | A flood empties that table too, so they would be final only as long as nobody attacks. |
| At a grant, refuse the service's older identities | Starting a service and then granting it its rights is common, and would end in `ID_TOO_OLD`. |
| **Record no denial, and let it speak for one attempt** | chosen |

The last cost nothing in the clients. A follower's refusal to forward was never recorded either, so all three already report `DENIED` as
an unknown outcome if another attempt may be open. The table is consulted before the rights, so a request that was written and is
retried after a revocation still gets its position. Two things changed: a retry after a grant is now written, where it used to be denied
again, and a denial now stops an ordered stream, as the clients' documentation had always allowed.

**Others of its kind.**

- Renewing an ended lease was answered `LEASE_GONE`, and recorded, before any right was checked. A name with no right to write is now denied first.
- Services that come and go also left an account each. Once more than 4,096 accounts are of services without rights, those are closed,
  and one shared horizon refuses their IDs. This also heals a table that the attack has already filled.
- One service could fill the table with identities that cannot be evicted until the log moves, and others' new clients could then not
  renew a lease. A service below its share now always has room.

**What remains.** A stolen follower can still use up the share of a service whose name it claims, with requests that this
service is allowed to make. Only a signature by the author could prevent that.
