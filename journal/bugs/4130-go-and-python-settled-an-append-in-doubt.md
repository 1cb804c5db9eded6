# 4130: Go and Python could call an append in doubt not written

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** By reading only: nobody found a trigger. After a broken attempt, `INVALID` or `WRONG_CLUSTER` was passed on as it was, which says that nothing was
written.

**Cause.** They listed the errors that leave an append in doubt, and Rust those that settle it. So an error that nobody had listed was unsafe in two and safe in one.

**Fix.** All three list those that settle it.

**Cost.** None.

**Test.** `TestOnlyARecordedRefusalSettlesAnAppendThatIsInDoubt`, and its like in Python.
