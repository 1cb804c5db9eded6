# E7: One garbled answer ended a Python link for good

**How it showed.** After one response that did not parse, the Python client never connected to that replica again.

**Cause.** gRPC hands over `None` for such a response. The link's task died on it.

**Fix.** It ends that connection like any other error, and the link dials again.

**Test.** `test_a_garbled_answer_ends_only_its_own_connection`.

**Cost.** None.

**Attacked.** A subscription had the same bug: after a garbled response it waited for ever. It now opens another stream (`test_a_subscription_goes_on_after_a_garbled_response`).
