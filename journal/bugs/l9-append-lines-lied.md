# L9: `append --lines` lied about what it had written

**How it showed.** `append --lines | head -1` exited with 0 after 958 of 50,000 lines. With one line over a quota it exited with 10,
"nothing was written", although lines before and after it were.

**Cause.** Every command took a broken pipe for success. And the first failure ended the command, while thousands of lines were on their way.

**Fix.** Only commands that read take a broken pipe for success. After a failure `--lines` sends no more, waits for all that it has sent, and reports each line:
a position on stdout, or an error with its number on stderr. It exits with 6 if any line is in doubt, with the new code 11 if any was written, and only
otherwise with the first error's code. Any other write whose position cannot be printed exits with 11 too.

**Tests.** `a_write_whose_output_is_lost_does_not_report_success`, `every_line_that_was_sent_is_accounted_for`.

**Cost.** A new exit code. A failing `--lines` ends up to one `--timeout` later.

**Attacked.** `--lines` was run with a full, closed and broken output, an unreadable input, a last line without its end, and lines of 2 and 20 MB among good ones. `append` and `lease acquire` were run with a full output. Every exit code was right.
