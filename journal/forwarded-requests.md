# Who pays for a forwarded request

**The problem.** A follower names the author of each append, and nobody can check that name. Everything was charged to the name. With only
`forward flags/`, a thief renewed an ended lease 50,100 times in the name of a service that writes nothing under `flags/`, each time with a new identity.
That service's retry then got `ID_TOO_OLD`. Refusing the renewal is not enough: a failed condition under `flags/` does the same to any service that may
write there, and `root` always may. In the name of `root` the thief also had no quota, and in any name it used that service's share of the lane.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Give a follower its own request IDs | A retry by another path would be written twice. |
| Charge everything to the follower | One greedy service would evict the IDs of all others behind the same follower, and would gain a quota at each of 240 followers. |
| Have authors sign their appends | It is the only complete answer. It needs signing in three clients, and a check of a signature for each append. |
| **Charge the author as before, and divide its part by who vouched for the name** | Chosen. |

A request now carries the follower that the replica authenticated, which made command version 3.

- **Request IDs.** The table still evicts from the service that holds the most. Within that service, it evicts from the source that has brought the
  most: the service itself, or one follower. So with `n` sources, each keeps at least `1/n` of the service's share, whatever the others send.
- **The lane.** Each pair of author and follower is a writer of its own.
- **Quotas.** `root` has none, so the follower pays for what it writes in that name.
- **Leases.** A call on a lease names no key, so the follower must be able to forward some key that the author may write.

**What remains.** These harm only services that may write where the thief may forward.

- Evicting the thief's identities raises the service's horizon, because a retry of one may come by any path. An identity that the service made
  earlier and has not used yet is then refused as `ID_TOO_OLD`.
- The thief can fill such a service's quota, with keys under its own prefix, and gets a share of the lane for each such name.
- The replica authenticates only the last follower of a chain. A thief below an honest follower counts as that follower.
