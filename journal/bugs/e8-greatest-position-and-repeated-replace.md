# E8: A panic at the greatest position, and a replacement that could not be repeated

**How they showed.** `tail -f --snapshot --stale --at-least 18446744073709551615` panicked. Repeating a finished `member replace` failed
with "no member is named", although a change is promised to be safe to repeat.

**Causes.** The subscription asked for the session's position plus one. The command looked the old member up before anything else.

**Fixes.** The sum saturates, in all three clients. If the old member is gone and the newcomer is there with the same addresses, `member replace`
succeeds and changes nothing, and so does a repeated `member add`. They still write the newcomer's folder if the first attempt did not get so far.

**Tests.** `a_session_at_the_greatest_position_does_not_wrap_around`, for Rust only, and `a_finished_replacement_can_be_repeated_and_changes_nothing`.

**Cost.** None.

**Attacked.** The greatest number was given to `--at-least`, `--from`, `-n`, `--holding`, `--id` and `Last-Event-ID`, and nothing panicked or wrapped. The repeated changes of members were only read. Nothing was found.
