# A founder that was restored to when it was alone lost an append

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** A cluster grew from one voter. The founder's machine was restored from an image of before that, and went on alone, despite `wait_for_all_voters`.

**What we could reproduce.** With the later members up, on loopback, the old code lost nothing in our one run. We found two ways to the loss, and do not know which the tester took.

**A race. Fixed.** The founder waits 3.2 s for later members, but ignored them for the first 2 s and a retry delay. Their next packet and a round trip of hellos had to fit into the rest. Now the retry delay does not count during that wait.
The disk also holds its vote while a stranger has yet to send its hello, or a peer shows later members without that disk, for up to the grace period. That delays only a rebooted disk that hears no proven majority.

**No later member reaches it in time. Not curable.** It then holds the same bytes as a cluster of one after a power loss, which must commit. Making that wait for an operator was rejected, since all its voters are there.
The manual had promised too much, and now lists this limit.

**It went on ignoring the later members. Fixed from cluster version 4.** The gate drops a stranger's messages unless the replica has stalled, and a second cluster never stalls.
It now [asks each stranger for its history](../restored-founders.md), and exits as forked. `a_restored_founder_that_has_gone_on_alone_stops_once_the_later_members_reach_it` was an expected failure, and passes.

**Tests.** `a_lone_rebooted_voter_is_not_counted_while_a_stranger_has_yet_to_say_what_it_knows` failed before. `a_founder_that_is_restored_to_when_it_was_alone_rejoins_the_later_members` passed before too.
`a_restored_founder_that_no_later_member_reaches_goes_on_alone` shows the limit.
