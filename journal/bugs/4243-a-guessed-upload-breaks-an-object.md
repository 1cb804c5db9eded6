# 4243: A guessed upload can replace a whole object with a broken one

**Fixed.** **Found by** an independent tester (a model), who tried to break the fix of 250.

**How it showed.** The survivor lacked the middle chunk of an upload. The successor published it all the same, which deleted the old version. The key was named among the doubts, but nothing said that the object was broken.

**Cause.** A publication compares only its marker and its first chunk, and since 250's fix those conditions hold across holes.

**Fix.** A guessed transaction is left out, and its object named, if it would seal or publish an upload whose chunks do not add up to its size, or delete a chunk of a manifest that stays. Leaving out only the manifest, as the tester proposed, is not enough: the marker would stay sealed, and the upload's retry would publish it at the successor. A rollback in steps could break an object in both ways.

Comparing every chunk in the seal was rejected on paper. An object has up to 2,048 chunks, a transaction 1,000 comparisons, and release 0.4.0 would not send them.

**Cost.** A restore reads each guessed upload's chunks twice more.

**Tests.** The seeds of `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it` now upload, and `a_rollback_in_steps_neither_publishes_a_manifest_without_its_chunks_nor_deletes_those_of_one_that_stays`.
