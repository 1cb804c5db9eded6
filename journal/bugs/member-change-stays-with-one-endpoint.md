# A change of members stayed with one endpoint, even a silent one

**How it showed.** In the check of the promises (`disks`, seed 59204), `member remove` ended with "no answer in time" after 40 s, which is two tries of 20 s. Six of eight replicas
were sound, and the links of the first endpoint crawled. That broke D41. The record does not say which replica the tries chose, so that this was the cause is inferred.

**Cause.** The command took one channel from the client library, and calls on it have none of the library's failover. It tried another replica only after `UNAVAILABLE`.

**Fix.** The request is safe to repeat, so `Remotes::ask` sends it to one more endpoint after each 2 s, or at once after a failure, and takes the first success. `member list`, the listing before a change,
and `quota show` do the same. A refusal is reported only once every call under way has ended, since one may still succeed. If one never ends, the command says that it had no answer, and quotes the refusal.

**Test.** `a_removal_moves_on_from_an_endpoint_that_falls_silent` failed before. It shows silence, and not links that crawl.

**Cost.** These commands connect to each endpoint twice. A refusal takes about 5 s in place of 3.

**Attacked.** A call whose connection broke was forgotten, so another endpoint's refusal was reported as the outcome, although the first might have proposed the change. By reading, a second round that reached no majority even
exited with 5, "nothing was written". Now any failure exits with 6 unless every call was turned down. `a_refusal_after_a_lost_call_leaves_the_outcome_unknown` failed before.
By reading, two calls cannot both add or both remove: a removal names an ID, and a second member of one name is refused. One case is left, unplayed. A replica that loses its peers and the caller just after proposing an `add`
keeps that goal until it notices that the connection is gone. If the newcomer is added elsewhere and removed again within that time, it may come back, as a member without a vote.
