# 208: A rollback ignored leases from release 0.1.0

**Found by** an independent tester (a model). It ended a lock that was held, and wrote a released lock's key back with no lease.

**The cause.** It went by the lease in an entry's metadata, and entries of 0.1.0 have none. So did `lease show --key`.

**The fix.** For such an entry, the table of leases says whether the key has one now. Whether it had one then is told by the key's next entry: the
end of a lease, or a put under a lease that is no younger. If that entry is of 0.1.0 too and the key is gone, nothing can tell. To skip the key
would silently leave out an ordinary one, and to put it back could block a lock for ever, so the rollback is refused and names the key.

The libraries' `lease_of` searches the leases for such a key. That costs a call for each lease that is no younger than the entry, and another
service's lease reads as none. Only the Rust library's search has a test.

**What is left.** A key of 0.1.0 whose lease was broken by a plain put, or by a plain delete after the upgrade, is taken for an ordinary one.

**Test.** `a_rollback_spares_leases_that_old_entries_do_not_name`. It fails against the binary of release 0.2.0.

Its first version also rolled back to before the lease, and so raced the first checkpoint, which gives up the positions that a migrated store held.
The refusals for a lease that still holds, and for a key that 0.1.0 deleted, are now in `a_rollback_refuses_an_old_key_that_has_a_lease_or_may_have_had_one`,
whose fixture has its entries only in the WALs. Neither that nor the shorter test was run against 0.2.0.

`a_rollback_spares_an_old_leased_key_that_a_plain_delete_has_removed` shows what is left, and is expected to fail.

## Closed by a refusal

No entry can show that a key of 0.1.0 had no lease. So a rollback of a prefix or a range refuses to put back any value of that release, and names the key. One that names the key alone puts it back, unless the log shows a lease: the operator has then said which key is meant.
That replaces the refusal for keys that 0.1.0 had deleted, which nobody could get past.

**Test.** `a_rollback_puts_back_an_entry_that_may_have_had_a_lease_only_if_its_key_is_named_alone` replaces the expected failure.
