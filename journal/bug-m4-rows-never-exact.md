# M4: A catch-up never ended while the rows changed quickly (open)

**How it showed.** 100 failing conditional appends a second, over a round trip of 300 ms, kept an emptied replica from ever catching up.

**Cause.** A round counts only if all the rows that changed since the last one fit one reply, since each page is of another instant.

**Test.** `a_catch_up_ends_although_the_rows_change_faster_than_one_reply_a_round_trip` is expected to fail.

**A cure.** Serve one snapshot of the rows in pages.
