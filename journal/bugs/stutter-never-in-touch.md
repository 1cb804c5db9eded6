# A replica that kept pausing never believed a peer again

[The roll call](../roll-call.md) has since replaced this wait, and keeps the two rules of this fix.

**How it showed.** In an attack on [the wait for a majority's lists of members](m16-members-and-slow-sources.md), which brought it in. Four of seven were up and connected, and one of them paused for 2 s and
ran for 0.5 s, again and again. Nothing committed until that stopped. Without the wait, no append took over 2.3 s. At the end of a chain, runs of 1.5 s were too short as well. That broke the fourth promise.

**Cause.** Each pause began the wait afresh, and all that arrives during a wait is dropped. So progress depended on running for longer than a timer, or than a round trip and a heartbeat.

**Fix.** A pause no longer restarts a wait that is under way. And a replica that has waited after a pause or a silence does not wait again until it has been in touch for 5 s without a break.
So between any two waits it hears everything for at least that long.

A sibling: a peer's word that a member is removed lapses if that peer is deaf, but each silence of 1.75 s renewed it. It now counts once, until that peer hears us.

**Tests.** `a_majority_commits_although_one_of_it_keeps_pausing` and `a_chain_commits_although_its_end_keeps_pausing` failed before, with waits of 19 s, which was all that was left of the run. They now see 4.5 s and 5.9 s.
`a_deaf_peer_does_not_renew_its_word_by_flapping` failed too.

**Cost.** The guard is weaker. An absence that begins during a wait, or within 5 s of the end of another absence, is not followed by a wait, however long it lasts. A start always is, and a member that a peer calls removed is still not believed.

**What remains.** One absence still costs a majority that needs the replica more than it did with no wait: in the player 0.6 s with all links, and 2.4 s at the end of a chain. By reading, a process at the end
of a chain that is restarted every 2 s never votes.
