# 745: A member can be removed while half of the rest lack the older log (open)

**Found by** a model that checked the manual against real processes.

**How it shows.** Of three members, one was fetching 200 MB of older entries. `member remove` of another succeeded, so only one voter had those entries. Nothing was lost.

**Cause.** `check_coverage` refuses a removal only if a majority of the remaining voters lacks the log. That keeps every entry through the loss of any minority of them. But of two, the minority is none, and the promise (C29) says more.

**No fix was tried**, since it was found last. Refusing at half is a change of one line. But a voter counts as lacking until it has reported since the last change of members, so every shrink to an even size would need to be tested again.

**Test.** `one_of_three_stays_while_either_of_the_others_lacks_the_log` is expected to fail.
