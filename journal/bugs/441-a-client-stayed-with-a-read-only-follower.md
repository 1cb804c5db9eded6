# 441: a client stayed with a read-only follower

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** Clients had three replicas and a follower without `forward` as addresses. Once the follower was a client's favourite,
every append was `DENIED`, and one such answer to a renewal ended a lock.

**Cause.** That denial is about the path, but looked like one about the caller, which the routers take as final.

**Fix.** A follower sets `not_kept` on a denial that names it. All three routers, and a follower's own, already ask their other addresses
on that mark. They now also hedge to no address that has given it. The follower knows the denial by its text, which release 0.2.0's
source has too. No mixed cluster was run.

**Cost.** A call that every path would
deny waits for an address that is down, as a read outside a follower's prefixes does.

**Rejected, without a trial.** A mark set by the replica: the follower would ask each of its sources in vain. Moving the favourite: reads
would leave the follower that is there for them. Judging by the follower's own copy of the rights: that may lack a fresh grant.

**Test.** `what_a_follower_may_not_forward_goes_to_a_replica`, in all three languages. The rule for hedges has no test of its own.
The test failed in Rust with nodes from before the fix. The tester's script passes.

**Rollbacks and look-ups of leases** were still denied for good, as another independent tester (a model) found. Their denial has another text, which the follower did not know as its own. It now marks that one too,
and the same test covers both. A follower that may forward such a look-up, but may not read all of its answer, still denies it, as the manual says.

**The detour.** The follower stayed the favourite, so each append first went there and was counted as a denial. We had thought that a cure needs a second favourite. It needs only one time for each address:
after such a denial of an append, appends and their hedges pass that address over for 5 s, if another serves. Reads stay with it, and a fresh grant is noticed within those 5 s. In
`appends_stop_going_to_a_follower_that_may_not_forward_them`, at most 3 of 100 appends now take the detour, where over 50 did. The recording `read-only-follower` holds Go and Python to the same decisions.
A follower that may forward only some of a client's keys is passed over for the others too, which then go straight to a replica.

**In 0.4.0** both fixes and their tests stand. What remains is the cost above, and one detour in 5 s.
