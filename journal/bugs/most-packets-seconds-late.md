# Appends are refused when most packets are seconds late

**How it showed.** In the simulator, with three sites at 2,000 appends a second, 90% of packets overtaken by 2 s and 1% lost. It is what is left of [M5](m5-deep-jitter.md).

**Causes.** There were three.

- The probe timed the tenth of each train that came early, and took an unlimited uplink for one of 180 kB/s. A round of trains that are all mostly missing now says nothing.
  `trains_that_are_mostly_still_on_their_way_do_not_make_the_uplink_seem_thin`
- Heartbeats measure the round trip of the early packets, so the lane's window stayed at 4 MiB, and filled. It now follows the round trip of the late ones, as a majority of the links has it.
  `late_packets_lengthen_the_round_trip_only_if_no_majority_is_without_them`
- Repairs are as late as the rest, so a lost symbol holds up its lane for about 6 s, and a commit takes 8 to 11. A call that is refused once then runs out of time.

With the first two fixed, a scenario like the test's leaves 1,338 of 19,782 appends unanswered, where it left 14,151.

**Test.** `appends_are_not_refused_when_most_packets_are_seconds_late` passes since each batch has [one supplier](../one-supplier.md) and links resend all that they lose.

**What was tried.** Keeping lost symbols for longer cured a lateness of 1 s. A receiver that kept more than 256 symbols for its repairs could use late ones too, which was not tried.
