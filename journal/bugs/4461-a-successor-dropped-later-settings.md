# 4461: A successor that lacked one change of settings refused the later ones

**Fixed.** **Found by** an independent tester (a model). The fix of [4043](4043-a-late-grant-or-stream-setting.md) caused it, and no release had it.

**How it showed.** The survivor missed one write of rights, and held a later first grant, a first revocation and a `stream set`. The successor had none of them. The stream was not among the doubts, and each probe was listed as a delete.

**Cause.** Such a request names the lost cluster's count of changes. The successor's count was lower, so the condition failed. The doubts knew only keys.

**Fix.** A guess that names too high a count is given the present one, and its key is in doubt. A probe keeps its count, which cannot hold, and is neither listed nor a guess.
A stream is in doubt by the same rules as a key: if its condition cannot be judged, if it is refused, or if the order of different settings is unknown.

**Cost.** Behind a missing change, a command that the lost cluster had voided may take effect. The doubts name its key or stream. The file of other values has no streams.

**Test.** `a_missing_change_of_settings_costs_no_later_one_and_the_stream_is_named`
