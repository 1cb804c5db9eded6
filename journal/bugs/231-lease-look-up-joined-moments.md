# 231: A look-up of a lease showed half of a transaction

**Found by** an independent tester (a model), on real processes of 0.2.0. `LeaseTimeToLive` listed both or neither of two keys that one transaction swapped.
`LeaseLeases` and the three libraries joined their pages in the same way.

**Cause.** The table of leases has no history, so each page of 1,000 was as of its own moment.

**Fix.** A request can ask for a `snapshot`. If the answer has more than one page, the replica copies all of it at once, and keeps the later pages, of 1 MiB each, for 10 s.
Any other replica answers `PAGE_EXPIRED`, and the caller starts again. The etcd API and the libraries always ask. A replica of 0.2.0 ignores the field, and answers as before.

| option, weighed on paper | verdict |
|---|---|
| Start again if the position has changed | It never ends on a busy log, and a grant has no position. |
| Read the keys from the store, as of the first page | The store has no index by lease, and no leases without keys. |
| One response | The table can have 64 MB, and a message 8 MiB. |

**Cost.** Applying waits at that replica while it copies, so copies take turns, and at most a quarter of the time. One copy was not timed. Unread pages take up to 96 MiB, beyond which a look-up is `BUSY`.

**Test.** `a_look_up_of_many_keys_or_leases_shows_one_moment`, through etcd's API and the Rust library. Go and Python have no such test under writes.
