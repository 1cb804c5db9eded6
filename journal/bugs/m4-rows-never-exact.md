# M4: A catch-up never ended while the rows changed quickly

**How it showed.** 100 failing conditional appends a second, over a round trip of 300 ms, kept an emptied replica from ever catching up.

**Cause.** A round counts only if all the rows that changed since the last one fit one reply, since each page is of another instant.

**Fix.** When the rows take several pages, the source keeps a snapshot of them and serves the later pages from it. A request for a later page already
named the slot of the one before, so the messages are unchanged. A receiver that finds no snapshot gets the present rows and makes another pass, as before.

**Tests.** `a_catch_up_ends_although_the_rows_change_faster_than_one_reply_a_round_trip`, and
`a_few_are_kept_each_until_its_last_page_or_until_nobody_asks`.

**Cost.** A source keeps at most two snapshots, each until its last page or for 60 checkpoints without a request. Each takes 64 bytes a row, and holds
on to the rows that have changed since, which at worst is another copy of the table.

**Attacked.** By reading only. A snapshot is found only by the slot of the page before, a pass over two slots still counts as inexact, and the source still syncs before the last page. Nothing broke.
Two first pages whose replies are lost take both places for 60 checkpoints, and catch-ups are then as before the fix. A round is also inexact if the source's horizon passes its head, which is now the head of the *first* page.
