# 2908: A restore gave up on a slow link

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** At 2 Mbit/s it failed after 180 s.

**Cause.** That of [2801](2801-no-snapshot-crossed-a-slow-link.md).

**Fix.** A download times out only after 60 s without a byte, and goes on where it was cut off for as long as each attempt brings more.

**Tests.** `a_download_that_keeps_coming_outlasts_the_librarys_timeout`, and `a_bucket_that_wants_checksums_refuses_for_a_while_and_cuts_off_downloads_gives_a_whole_restore`.
