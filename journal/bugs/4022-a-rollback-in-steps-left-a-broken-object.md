# 4022: A rollback in steps left a broken object

**Fixed.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** An object was uploaded twice with the same data, and lost a chunk. `rollback --in-steps` changed 0 keys, and exited with 0.

**Cause.** The command took two manifests with the same size and hash for the same object. It needs that rule to resume, since it puts a large object back by a new upload.

**Fix.** The rule holds only if the present chunks have that size and hash too. It costs a hash of chunks that were read anyway.

**Test.** `a_rollback_in_steps_repairs_a_later_upload_of_the_same_data`.
