# Certificates that expire, and can be revoked

**The problem.** Every certificate was valid from 1975 to 4096. One stolen key meant a new authority for 400 services, and the clients read their files once, so that move
also meant restarting all of them. A restore made a new authority in the middle of a disaster. But lifetimes bring a fault of their own: certificates that were issued together
expire together. These choices were settled by argument and by tests, since there is nothing to time.

## Dates on the peer port

| option | a forgotten renewal, or clocks that are wrong together | a stolen old peer key |
|---|---|---|
| Check dates, and alert | Open links live on, so nothing shows. The next cut or restart then loses them for good, just when the cluster is needed. A replica would not even start, since it checks its own certificate. | ends at expiry |
| A grace of some weeks | The same, later. A clock at 1970 is outside any grace. | ends after the grace |
| Use the peers' median time | It needs the links that it would guard. | ends at expiry |
| **Ignore dates, and alert** | costs nothing | good until it is revoked, or its member is removed |

Expiry is a poor defence here anyway: a thief with a member's key needs seconds, and not a year. The log already decides who is a member, and now also which keys are revoked.
`Undated` wraps the library's verifier. When that refuses a date, it names the bound, so we ask again at that time. This needs no second parser for a stranger's bytes.
With `libfaketime`, three replicas whose clocks were right, 20 years ahead and 20 years behind all voted, and the two logged why their clients were refused.

The client port does check dates, since a service's lifetime is the point, and stock clients check ours anyway. It also closes a connection at expiry. Leaving it open would be kinder
on that day, but would save the outage up for the next restart of a replica. So a client must leave its old certificate before then: it tries the new files on a second connection, and only then hangs up.

## Revocation

| option | verdict |
|---|---|
| A table in the state machine, and the key's hash in each request | Exact: a write would be judged at its position. It costs 32 bytes an append and a new format, and removing the service's rights is already exact. |
| A key in the log for each certificate | Each node would list a prefix every second, or look up each connection. A new prefix could also clash with users' keys, and followers do not subscribe to it. |
| **One key under `.rights/` that holds the list** | One lookup a second, and none while the log stands still. The name was invalid before, followers already get it, and a value's limit bounds it. |

The cost is that a node which has not applied the entry still admits the key, as with any revocation list.

The list holds the hash of the *public key*. The usual fingerprint, of the whole certificate, would not do: an ECDSA signature (r, s) is as valid as (r, n − s), so a thief can change that hash without the authority.
"Everything issued to this service before now" was dropped, since certificates are dated back by a day and so cannot be told from their replacements.

A refusal is `DENIED` with the reason, after the handshake. A check inside the verifier would miss resumed TLS sessions, which skip it. We first left expiry to the verifier, and
the CLI then often said only "broken pipe", since the socket was reset before it read the alert. So dates are now judged after the handshake too.

## Keeping the authority in a restore

Keeping the cluster's name too would have been simplest, and would let the old replicas join. So the name is new, peers' certificates carry it, and `services_of` says which name services' certificates must have.
New service certificates use the old name as well, so there is only ever one, and followers need no setting. What cannot be had: a client whose files are unchanged must still trust an old `server.pem` at its own host names.
It is not the default, because a staging copy would then issue certificates that are good in production.

## Tests

These guards were removed in one build, and the test of each then failed at that guard: the peers' blindness to dates, the closing of connections, the peers' check of the list, and each client's watch of its files.
The move from certificates until 4096 was also made by hand, on a cluster that the earlier binary had founded.

## What the libraries did not do

- `rcgen` with `ring` reads only PKCS #8 keys, and cert-manager writes PKCS #1 or SEC 1 by default. The authority signs through `rustls`.
- `rcgen` keeps one value for each kind of attribute in a name, so it would write the issuer `DC=example, DC=corp` as `DC=corp`, and nothing would verify. We put the issuer's bytes in ourselves.
- `rcgen`'s reader of signing requests copies the names and `CA:TRUE` from the request. We take only the key.
- Go's `tls.Config` has a callback for a client's certificate, but none for its roots. `LoadCredentials` notes the folder beside its result, so that existing programs renew without a change.

## A revoked key could still sign

A second reader found, by reading, that revocation reached only the links. A roll call's answers and the signed lists of members travel through other peers, so a thief with a removed member's key and
another member's revoked one could make half of five voters. The list now belongs to the checker of signatures, which the links use too. A step of the chain of lists that rests on keys which were revoked since
no longer counts, which costs time and never an entry. Test: `a_revoked_key_signs_nothing_even_after_our_own_key_is_renewed`.
