# 136: A cut-off replica made a majority with two staging copies, and an append was lost

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [514](514-overlapping-moves.md). A second one found it too. No release had it.

**How it showed.** Of five, a was moved by the manual, and e was cut off before a had its vote back. b and c were copied for staging, and their sources acknowledged an append. The copies were
vouched for, and reached e. It joined their move and answered without that append, and the intact replicas then exited.

**Cause.** e counted a's true word, however old, together with two false ones. And the sources of those two could commit with d, unseen by e.

**Fix.** A replica joins only if so many voters have given up their votes that every majority needs it. It has then seen every vote that the waiting disks' sources could have
cast to any effect. Each of those voters must also have answered since it met the waiting disks, and say that it still has no vote.

| option, weighed on paper | verdict |
|---|---|
| Only require that a is heard now | It stops this run. But an a that truly has no vote still adds its word to the false ones. |
| Require that every voter is heard | d can hear e and the sources at once, so two majorities would commit. |
| Undo the fix of 514 | Safe, but two moves among three would stall again. |

**Cost.** Of five, one voter without a vote and two that wait now need a `vouch` for those that stayed. Their `status` asks for it.

**Tests.** `nor_if_the_sources_of_the_copies_could_form_a_majority_without_it` has the steps for which a test asserted the opposite before.
`nor_on_the_word_of_replicas_that_may_have_got_their_votes_back_since` was not run without the fix.
