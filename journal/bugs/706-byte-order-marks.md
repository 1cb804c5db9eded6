# 706: Text with a byte order mark was refused without its cause

**Found by** an independent tester (a model).

**The cause.** The mark is invisible, and the parsers took it for the first character.

**The fix.** JSON bodies, transactions and batches skip it. Rights and quotas are stored as they come and parsed by every release, so they are still
refused, but the error names the mark. It costs nothing.

**Test.** `a_byte_order_mark_is_skipped_in_json_and_named_in_rights`. It fails against the binary of release 0.2.0.
