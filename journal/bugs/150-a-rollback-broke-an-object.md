# 150: A rollback of an object left it unreadable

**Found by** an independent tester (a model), on real processes. `rollback KEY` exited with 0, and then neither version could be read.

**Cause.** An object is a manifest at `KEY` and chunks under `KEY/.object/`, and the rest of the system was meant to know nothing of that. The rollback put back the one key that it was given. The publication of the next version had deleted the chunks which that manifest names.

**Its kind** is any operation on a range that ends between a manifest and its chunks. Such ranges are ordinary: `-` sorts before `/`, so a range from `routes/table-2` has the chunks of `routes/table`, and so has the prefix `routes/table/`.

| operation | before | now |
|---|---|---|
| A rollback that has the key and not the chunks | The manifest alone came back. | The planner reads the object's parts too. |
| A rollback that has the chunks and not the key | The present chunks were deleted. | They are left alone. Naming one chunk is an error. |
| A rollback to a moment during an upload | The marker and half of the upload came back. | Only the chunks that the manifest names come back. |
| A range delete that has the chunks and not the key | The object was unreadable. | From cluster version 4 on, it spares the chunks that the manifest names. |
| An upload's sweep of unpublished chunks, after a rollback has published one of those numbers | The object was unreadable (by reading). | The same rule spares them. |
| A put, a purge or a delete that names one chunk | Readers get an error. | Unchanged, and stated. Purging a secret needs it. |

**Options for the delete.** Refusing it would need a new outcome, and would stop a user's `delete --prefix routes/table/` for keys that they never made. Sparing chunks only if the range does not mention `.object` would leave the sweep's race. The rule that we chose has no exception: the uploader's
own deletes pass because they come after the new manifest in the same transaction. It costs one comparison of a key's end for each deleted key, and one read of a manifest for each object whose chunks are met without it.

**A wrong first design** noted which changed values were manifests, and then fetched their chunks. That needs the present value of every key that the rollback deletes, which the planner had avoided reading on purpose. Looking for parts that differ needs no value but the old manifest.

The guard of a rollback covers only the keys that were named. So a chunk could be purged between the plan and its commit, and come back. From version 4 on that purge ends the guard. No test plays this race.

**Limit.** An object over 4 MiB does not fit one transaction, so its rollback is refused whole, and the error says what to do.

**Tests.** `a_rollback_takes_an_object_whole_or_leaves_it_alone_wherever_its_keys_end`, `a_rollback_that_cannot_bring_back_all_of_an_object_changes_nothing` and `a_range_delete_takes_an_objects_chunks_only_with_its_key`.
