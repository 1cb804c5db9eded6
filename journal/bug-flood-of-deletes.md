# A flood of single deletes puts much work ahead of other appends (open)

**How it showed.** With three replicas, one service's flood of single deletes put 1.1 s of applying ahead of another's append. Seven lanes can hold more, and the aim is a wait of 2 s.

**Cause.** [The work of applying](bug-s8-work-not-charged.md) is charged only from a request's second lookup on. So a window that has grown fills with deletes of under 100 bytes, each of which makes every replica look up a key.

**Test.** `a_flood_of_single_deletes_puts_no_more_lookups_ahead_of_another_writer_than_one_of_conditions` is expected to fail. It counts lookups, since the waits depend on the host: one lane took 95,401, against 9,009 for conditions.

**A cure.** Charge a delete's first lookup too. By arithmetic, one replica would then take about 32,000 a second over a round trip of 250 ms. It has not been tried.
