# 2101: An entry at a stream's start was marked `continued`

**Fixed.** Found by an independent tester (a model).

**How it showed.** A read of a stream's prefix marked an entry `continued`, although the next was of another request.

**Cause.** The page came from the log, and the look ahead for the rest of its request from the stream, which has only its own
entries.

**Fix.** The look ahead ends at an entry of another revision.

**Cost.** None.

**Test.** `an_entry_at_the_start_of_a_stream_is_not_continued_by_another_request`.
