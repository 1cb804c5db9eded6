# 129: At version 2, renewals alone still filled the table of clients

**Found by** an independent tester (a model), on real processes. On a quiet log whose table was nearly full, renewals without IDs got `BUSY` after 20 s.

**Cause.** A node made itself a new identity at intervals, whatever the log's position. The build that was tested lacked the half of bug 110's fix that stops this.

**Fix.** That half came with [bug 111](111-new-node-called-fresh-writes-too-old.md), and nothing more was changed. The tester's script was run again, and passes.

**Test.** `an_identity_lasts_while_it_is_young_or_the_log_is_quiet`.
