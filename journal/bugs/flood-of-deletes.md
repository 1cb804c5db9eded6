# A flood of single deletes puts much work ahead of other appends

**How it showed.** With three replicas, one service's flood of single deletes put 1.1 s of applying ahead of another's append. Seven lanes can hold more, and the aim is a wait of 2 s.

**Cause.** [The work of applying](s8-work-not-charged.md) was charged only from a request's second lookup on. So a window that had grown filled with deletes of under 100 bytes, each of which makes every replica look up a key.
Small puts do the same, to refund the key's last writer.

**Fix.** The first write of a key is charged too.

**Test.** `a_flood_of_single_deletes_puts_no_more_lookups_ahead_of_another_writer_than_one_of_conditions`. It counts lookups, since the waits depend on the host: one lane took 95,401, against 9,009 for conditions.

**Cost.** By arithmetic, one replica takes at most about 40,000 single keyed appends of 100 bytes a second over a round trip of 250 ms, and one writer gets only the spare rate beyond 1,800 of them under way. Appends of 512 bytes or more, and single entries
without a key, count as before.

**Attacked.** In the player, with and without the fix. Ten seconds of `steady` and six of `tenfold` had the same p50 and p99 either way, and no refusal. The cost shows when one site takes the whole load as values of 32 bytes, over a commit of 210 ms.
Up to 35,000 a second the p99 stayed at 222 ms or less, though the replica called itself overloaded at that rate. At 50,000 it rose from 216 ms to 1.5 s, until clients had moved about 15% of the load to other sites. All were answered. Real processes were not measured.
