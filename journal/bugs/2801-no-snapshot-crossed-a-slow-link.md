# 2801: No snapshot crossed a slow link

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** At 4 Mbit/s, six parts of 8 MiB were given up after 60 s, again and again.

**Cause.** The library's timeout covers a whole request.

**Fix.** TCP's own timeout, which its HTTP client sets, notices a dead link. Ours is only for a server that hangs: 60 s and the time that six such uploads need at 1 Mbit/s, which each timeout quadruples. Watching the upload's progress was dropped: the library hides it, and buffers on the way can swallow a whole part.

**Cost.** A server that hangs on a full part is noticed after seven minutes.

**Tests.** `a_part_is_stored_though_its_link_takes_many_minutes`.
