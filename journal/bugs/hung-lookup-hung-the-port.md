# A lookup that hung on the disk hung the whole client port

**How it showed.** The check of the promises (`stalled-disks`, seed 63003) hung every disk call at three replicas. Twenty seconds later, one of them did not answer `status`.

**Cause.** Inferred from its log, which shows that its store had stopped applying. A slot is applied under the store's lock, and its keys may have to be looked up in files. The port's few threads take
that lock for rights, marks and `status`. So they all came to wait for the disk, and could then answer neither a probe nor a refusal.

**Fix.** While a slot is being applied, `status` and the head are those from before it. A thread that needs more waits for 10 s at most. It then answers `UNAVAILABLE`, and so do all others at once, until the slot is applied.

**Tests.** `the_status_does_not_wait_for_a_lookup_that_hangs_while_applying` and `a_slot_whose_applying_has_hung_does_not_hang_those_who_look_at_the_store`. Neither hangs a real process. The world passes with that seed now, but it also did once without this fix.

**What was left** ([until 412](412-hung-disks.md)). The port can still be silent for those first 10 s. Looking keys up outside the lock would need every command to be decoded twice, or readers to see half a slot.

**Attacked.** `stalled-disks` passed with the four seeds that had failed. The rest is from reading, and found nothing. An append gets the new `UNAVAILABLE` as its answer only before it is submitted. Afterward it can only end the whole stream, as another history
already could. The head from before a slot is never behind what a reader has seen, and a barrier passes only after its slot. Only applying reads the disk under the memory's lock, and the threads that still wait for that lock without a limit do not serve the port.
