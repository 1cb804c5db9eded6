# T3: Four tests that miss their bounds did not run (open)

**How it showed.** `651a602` deleted a test of the simulator that failed, and three more were marked `#[ignore]`. Nothing told a
reader of the README, and nothing noticed when one got worse: the journal gave 686 to 770 ms for a case in which appends are now refused.

**What was done.** All four run again with their old bounds and loads, marked as expected to fail, and are in the README's known issues.

| test | bound | now |
|---|---|---|
| `a_site_that_returns_from_a_cut_sends_what_was_lost_without_being_asked` | 500 ms | 695 ms |
| `a_burst_that_overflows_every_link_is_soon_forgotten` | 400 ms, 4 s after the burst | a median of 1,545 ms, and some are refused |
| `a_burst_that_the_lane_can_carry_is_let_in` | no refusal | 11,312 of about 950,000 are refused |
| `a_full_link_stays_busy_and_its_queue_short_however_many_write` | 315 ms | 402 ms |

**The rule.** `testing/xtask/src/tidy.rs` refuses `#[ignore]`, but for four listed measurements that assert nothing. It also refuses a test
that is expected to fail unless the README's known issues name it.

**What is open.** The misses themselves. They are matters of speed, and nobody has tried to cure them yet. Each test stops at its first miss, so
its later checks guard nothing until then. The four add about two minutes of processor time to the suite.

**Later,** [the burst was let in](../admission-by-decisions.md). The light writer meets its bound beside one flood, but not beside a hundred.
