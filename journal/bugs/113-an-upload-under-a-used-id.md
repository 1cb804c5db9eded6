# 113: Another upload under a used ID was acknowledged, and not stored

**Found by** an independent tester (a model). Two different objects were uploaded to one key under one `id`. The second got the first one's
position, even with an `if_at` that did not hold.

**The cause.** Only the ID was compared with the manifest, before any data had been read.

**The fix** is [101's](101-an-object-went-back.md): the log compares the key and the guards at the claim, and the size and hash at the publication.
For an `id` that is no request ID, or one that the log has forgotten, the node reads all the data and compares it with the manifest. That now also
records the guards, in a field that release 0.2.0 ignores.

**The cost.** A retry is answered only once all its data has come. An `id` that is no request ID takes one more commit, to read the manifest.

**Test.** `an_id_is_good_for_one_content_and_one_set_of_guards`, which fails against the binary of release 0.2.0.
