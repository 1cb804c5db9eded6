# M8: A connected replica sent no batch for minutes

**How it showed.** In the simulator, seed 7102182, a replica with working links sent nothing of its lane for minutes.

**Cause.** Statuses do not wait for the uplink's pacer, but count against it. While the estimate was below their rate, the debt grew without
bound, and the lane stayed shut until it was paid.

**Fix.** No pacer, of an uplink or of a link, owes more than one second and one message.

**Test.** `an_uplink_that_carried_more_than_its_estimate_is_soon_open_again`.

**Cost.** None known.

**Attacked.** By reading only. The bound leaves room for the message that is being sent, and the next message cannot cancel that. Nothing broke.
