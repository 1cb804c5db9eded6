# 114: `"end": null` deleted to the last key

**Found by** an independent tester (a model).

**The cause.** A null was read as a field that was left out.

**The fix.** No key, prefix or bound of a transaction's ranges may be null, over HTTP or on the command line. A delete or a rollback also refuses an
empty `start`, which reached back to the first key. A bound that is left out still means none. The cost is that JSON must leave out what it does not set.

**Test.** `a_bound_that_may_be_an_unset_variable_deletes_nothing`. It fails against the binary of release 0.2.0.
