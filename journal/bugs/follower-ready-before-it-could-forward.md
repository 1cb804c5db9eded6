# A follower took appends before it could forward them

**How it showed.** After the fixes of [L8](l8-forwarded-to-a-copy.md), the lab's `clients_behind_followers_that_are_killed_and_cut_off` failed on a busy machine:
for over 2 s no append was answered. At `4bda1e4`, under the same load, the first answer came after 0.3 s, and now it came after about 1 s.

**Causes.** A follower said that it was serving as soon as its copy was current, so clients sent it appends that then waited for the check of a connection.
And each outcome over a new connection waited for two more barriers, at every follower of a chain, even where the first check had already seen the source gain entries.

**Fix.** A follower tells clients to go elsewhere until some connection is checked. A connection is proven as soon as the copy has one entry beyond its first barrier, and a stale
read shows that the source has it too. So a chain's first answer takes one commit, where it took five. A first attempt still used a barrier for that, and the scenario failed again.

**Test.** `a_follower_sends_clients_elsewhere_until_it_can_forward`. The earlier proof has no test of its own; the tests of L8 still pass.

**What it did not cure.** With every core busy, the first answer came after 0.2 to 0.8 s, against 0.6 to 1.5 s with the first attempt (three runs each). But all six runs stalled later, after followers
had been killed. Forwarding over a new connection needs the copy to catch up, so whatever slows the feed now stops appends too. [A drifting delay](drifting-delay.md) is the likely cause there.
That is [traced and fixed](slow-feed-stopped-appends.md) now.

**Cost.** One stale read for each connection.

**Attacked**, by reading and with traces of that scenario on a crowded host. No way was found to make `prove_by_growth` prove a connection of another history: it compares epochs beyond the first barrier, and checks that the connection is still the same.
The check beside it lacked that last step. Its barriers are held to a source and not to a connection, so after a reconnection the new connection's answers could prove the old one, and the new one's own check began up to 5 s late.
It now ends with its connection. That has no test of its own. "Checking its sources" ends once *any* connection is checked, even one to a source that cannot commit. That is only advice, and was left.
