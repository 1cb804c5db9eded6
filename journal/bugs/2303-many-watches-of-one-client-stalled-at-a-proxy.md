# 2303: Many watches of one client stalled at a proxy

**Fixed.** Found by an independent tester (a model).

**How it showed.** A client that watched 10,000 keys singly had 6,000 watches after 45 s.

**Cause.** Each new watch had all the stream's prefixes sorted and wished for again.

**Fix.** The cursor is told only of new prefixes, and of all once half have gone. It keeps at most 63, widened, so most new ones
are covered already. The tester's script now takes 5.7 s on a busy machine.

**Cost.** None.

**Test.** `a_cursor_is_told_each_prefix_about_once_and_keeps_few_that_are_gone`.
