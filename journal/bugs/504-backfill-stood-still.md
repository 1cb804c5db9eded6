# A backfill stood still on a full link, beside a peer that also lacked the log

**Found by** an independent tester (a model), on real processes, after the check's `torn-disks` had met slow backfills.

**How it showed.** Two members joined a founder over links of 400 kB/s. After 4 MB their backfills took nothing more, although the links stayed full.

**Cause.** One adaptive timeout served all sources. Each expiry doubled it, but each prompt answer of the other new member shrank it again, to 10 s. So every request to the founder expired part sent.

**Fix.** Each source has its own timeout (`bulk/asker.rs`).

**What it costs.** A second slow source starts from 10 s, and does not inherit what the first has taught. The part of a response that came before it expired is still wasted. The check's worlds with slow backfills were not played again.

**Test.** `a_slow_source_gets_its_time_however_promptly_another_answers` failed before.
