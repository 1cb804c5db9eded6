# 4045: `vouch` took an anchor that was never lasting for proof

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** The anchors had been in a container's own layer. Older copies of the folders were vouched for on new hosts with no flag, the move passed for clean, and a released lock's token wrote again.

**Cause.** A restart counts a folder whose anchor could not last as rebooted, and not as moved. `vouch` took "not moved" for "this host knows it".

**Fix.** Without `retire`'s mark, `vouch` needs an anchor that matches the folder or its source.

**Cost.** Where anchors do not last, a replica that stays in place during a move needs `retire` too. There `retire` cannot tell the old host from a new one, and rests on the operator's word.

**Test.** `a_copy_whose_anchor_was_not_lasting_is_no_clean_move`
