# 2409: The late twin of a `set-retention` undid a later one

**Fixed**, for this release's command line. **Found by** an independent tester (a model).

**How it showed.** The operator's link to one replica spiked, so the command asked a second one, and succeeded. So did a later command. Then the first copy arrived, and the log was trimmed to 1 MiB.

**Cause.** The replica read the guard when the request arrived.

**Fix.** The command reads the guard once, and sends it with every copy. `member` and `raise-version` do the same. See [the design](../late-commands.md).

**Cost.** One more call, and three optional fields in the API. A request without its guard, as release 0.4.0 sends it, is guarded only from its arrival.

**Test.** `setting_the_present_retention_voids_a_change_that_is_on_its_way`
