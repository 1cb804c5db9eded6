# 552: A stream kept a disk low, and the simulated operator did not end it

**Found by** `three_small_full_disks_recover_in_every_history`, in history 235. It is a fault of the test, and a rare one: before the fix, the 3,000 fresh histories from 2000 all passed.

**How it showed.** Every key was deleted, and writes did not resume. The disk of 512 KiB had 287 KB available, against a reserve of 261 KB and a margin of 31 KB.

**Cause.** The store still held 70 KB of live bytes. A tenant had overwritten a key of a stream with values of 5 KB, and the stream retained them, as it promises to. The documents say that no delete frees those, and that the
operator must lower or end the stream. The simulated operator is older than streams, and never did. A stream of the simulator may retain twice its disk, so no system could pass in every history.

History 235 is the one that stalled after three earlier changes of the reserve in [606](606-a-large-oldest-request-keeps-a-disk-low.md). We did not replay those, so it may or may not have been the stream then.

| option | verdict |
|---|---|
| Count what streams retain towards the margin, or shrink the unit for it | That would pass this history and no fuller one. It would also take the reserve from any disk with a large stream, which an operator can free. |
| End the margin after some seconds above the reserve | The same, and a full disk would then creep to the reserve itself, which 606 shows to be tight already. |
| **The operator takes the documented step** | Chosen. |

**Fix.** Once a disk has been low for 30 s after the deletes, the operator ends the streams, but only if that store is current and lacks no more than the streams and other programs hold. So garbage or a stuck store still fails the run.
No seed, load or limit has changed, and a second reader (a model) who had not written the change accepted it. The documents said that deleting keys is enough, and now name streams there too.

**Test.** `disks_that_a_stream_has_filled_stay_low_without_keys_until_it_is_ended` builds the case, and shows that a stream can be ended on a full disk.
