# 4101: At a successor, a session's reads went back untold

**Fixed**, but for the libraries of release 0.4.0. **Found by** a reader of the known limits (a model).

**How it showed.** A client that had read a lost entry then read the older value, with no error. The manual admitted it, and the brief makes no such exception.

**Cause.** A successor forgave a position in its gap.

**Fix.** It refuses such a read with `WRONG_CLUSTER`, and with the gap's end as `as_of`. Errors advance a session, so that happens once, also with the libraries of 0.4.0 and with bookmarks. But an append or a subscription can move a session past the gap before it reads. So a pipeline now carries the gaps, and each library remembers from where its session last leapt, and fails the next read itself.

| rejected, on paper | because |
|---|---|
| Refuse appends too | Open writes would end with unknown outcomes. HTTP does so, since its caller keeps nothing else. |
| Go by the session's mark | Any response moves that on, before the caller has asked anything |
| A second position in each read | Every kind of read, and every follower that passes one on, would have to carry it |

A new subscription's first snapshot is a read too. Each library fails it once, and so does HTTP if it comes with a lost bookmark. A node cannot do that for a library, whose request looks the same when an old subscription or a mirror takes a snapshot again, and those must carry on.

A library of 0.4.0 is told only if its first call is a read. After any other its session is past the gap, and its reads are those of a session that has seen nothing lost. So only refusing its writes could tell it, which the table rejects.

**Cost.** One error for each such session, which may end a transfer of an object. Our first version let the read with which each transfer begins swallow that error, in all three libraries.

**Tests.** `a_client_that_has_seen_lost_entries_carries_on_and_each_wait_is_told`, `a_new_snapshot_tells_a_session_that_it_has_seen_lost_entries` and `a_lost_bookmark_is_refused_with_one_that_goes_on`.
