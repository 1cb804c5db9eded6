# M11: A short fault gets appends refused when each site has one wire (open)

**How it showed.** In 2 of 60 drawn worlds with a capped uplink and downlink at each site, appends were refused although a majority had been in reach
for 10 s of their wait.

**Cause.** Replicas that lag fill their downlinks with catching up. Appends that were refused once get only a small share beside that and
fresh appends, so the backlog drains too slowly, and its calls give up.

**Test.** `appends_that_waited_out_a_short_fault_are_not_refused` is expected to fail. It has three sites, and a log that takes two thirds of each
downlink. In seven variants of its seed, load and fault, 314 to 631 of about 6,000 appends went unanswered.

**A cure.** None is known. Withholding lanes from replicas that lag was worse, and so was braking admission. A share that grows with an append's
age has not been tried.
