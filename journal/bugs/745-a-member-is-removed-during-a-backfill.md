# 745: A member could be removed while half of the rest lacked the older log

**Found by** a model that checked the manual against real processes.

**How it shows.** Of three members, one was fetching 200 MB of older entries. `member remove` of another succeeded, so only one voter had those entries. Nothing was lost.

**Cause.** `check_coverage` refuses a removal only if a majority of the remaining voters lacks the log. That keeps every entry through the loss of any minority of them. But of two, the minority is none, and the promise (C29) says more.

**Fix.** The check now counts the other way: a majority of the remaining voters must be heard and whole. For an odd number nothing changes. For an even number it asks for one more.
That includes every `member replace` in a cluster of three, five or seven, since the new member has no vote yet.

We had feared that this would refuse ordinary shrinks, because a voter counts as lacking until it has reported since the last change of members. It does not:
the same change already needs a live majority of the remaining voters, and the server retries a refusal for a few seconds.

**Cost.** A live member cannot be replaced while one of the two others is backfilling. A dead one can, with `--lost`.

**Test.** `a_member_stays_until_a_majority_of_the_remaining_voters_has_the_log` tries every count for two, three and four remaining voters. It replaces the expected failure, which had only the case of two.
