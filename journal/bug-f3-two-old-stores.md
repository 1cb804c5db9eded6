# F3: Two old stores wait for each other (open)

**How it showed.** An emptied replica copied a peer that was behind. Neither had room for the new keys beside the old, and with all three replicas up no delete went through. Seed 77018127.

**Cause.** A store is discarded only if a majority of the other voters is strictly ahead of it. Each of the two needs the other for that.

**Test.** `an_emptied_replica_that_has_copied_an_old_store_gives_that_up`, expected to fail.
