# 4100: The decision of a void slot could order a survivor's guesses

**Fixed.** **Found by** the developer, while rewriting that code.

**How it showed.** By reading only. No case shows it on real processes.

**Cause.** After a handover, the old era's instances of later slots are void, and may be decided all the same. The survivors' decisions were kept by number, so the last record won, and counted as exact. Batches of a lane that was known to be sealed were applied too, though they had never committed.

**Fix.** Decisions are kept by era and number, and followed from the store's checkpoint as a replica would. Behind an unknown slot, a number counts only if one instance of it is decided and no known handover has voided that.

**Cost.** None.

**Tests.** `the_decision_of_a_void_slot_places_nothing`.
