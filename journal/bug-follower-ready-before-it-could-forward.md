# A follower took appends before it could forward them

**How it showed.** After the fixes of [L8](bug-l8-forwarded-to-a-copy.md), the lab's `clients_behind_followers_that_are_killed_and_cut_off` failed on a busy machine:
for over 2 s no append was answered. At `4bda1e4`, under the same load, the first answer came after 0.3 s, and now it came after about 1 s.

**Causes.** A follower said that it was serving as soon as its copy was current, so clients sent it appends that then waited for the check of a connection.
And each outcome over a new connection waited for two more barriers, at every follower of a chain, even where the first check had already seen the source gain entries.

**Fix.** A follower tells clients to go elsewhere until some connection is checked. A connection is proven as soon as the copy passes any barrier that is beyond
the first one, which under load is the second barrier of the first check.

**Test.** `a_follower_sends_clients_elsewhere_until_it_can_forward`. The earlier proof has no test of its own; the tests of L8 still pass.

**What it did not cure.** The gain is small. On an idle machine the first answer comes after about 0.7 s with and without it, and the scenario passes. With six runs on 14 cores, every run fails with and without it,
at a median wait of 5.4 against 9.1 s. Forwarding over a new connection needs the copy to catch up, so whatever slows the feed now stops appends too. [A drifting delay](bug-drifting-delay.md) is the likely cause there.

**Cost.** None beyond L8's. Nobody else has tried to break this fix.
