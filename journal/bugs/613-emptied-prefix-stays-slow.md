# An emptied prefix stayed slow to read (613)

- **Found by** a tester (a model): after 200,000 keys were deleted and compacted, each read of their prefix cost 55 ms.
- **Cause.** Deletes stay in the index until the history has passed them and a merge reaches the oldest run. On a quiet log that is never.
- **Options.** Forcing a merge at each compaction rewrites the index, and does nothing for prefixes that are emptied through our own API.
  Applying already remembered ranges that hold only deletes, so readers now share that table.
- **Fix.** Each range has the position since which it has been empty, and a read jumps only if it is as of that position or later. A reader
  adds a range once it has passed 256 deleted keys, and takes out the keys that were put since its own position. The first read
  after a restart still walks the range.
- **Tests.** `only_the_first_read_of_an_emptied_range_walks_its_deleted_keys`, and
  `reads_of_the_present_and_the_past_jump_over_no_key_that_exists_then`.
