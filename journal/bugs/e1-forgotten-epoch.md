# E1: A follower hung once its source had forgotten its epoch

**How it showed.** After 90,000 slots in the symmetric mode, a returning follower and a new one both stayed where they were, and logged nothing.

**Cause.** If the epochs of a whole page were forgotten, the source said `UNAVAILABLE`, which the follower retries for ever. It said `TRIMMED` only if the page reached a remembered epoch.

**Fix.** A tail whose first epoch is forgotten always ends with `TRIMMED`, so the follower takes a snapshot (`epochs_of_tail`).

**Test.** `a_tail_whose_epoch_is_forgotten_is_trimmed_however_short_the_page`, which fails with the old rule put back.

**Cost.** None.

**Attacked.** By reading the other ways to `UNAVAILABLE` for an epoch: they are left only for a snapshot, which starts over at a newer position. Nothing was found.
