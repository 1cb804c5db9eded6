# A copy of the cluster answers for a bare position of the original (open)

The request is byte for byte one that the copy's own clients send, so no replica can refuse it.

**Test.** `a_bare_position_is_refused_by_a_copy`, which is expected to fail.
