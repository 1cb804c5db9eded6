# 264: `Subscribe` split a transaction

**Found by** reading, and then shown on a real process.

**How it showed.** A transaction put four values of 1 MB and kept four more. A plain gRPC subscriber got seven of its entries in one response. The libraries put such pieces together.

**Cause.** A transaction may bring 4 MiB and keep 4 MiB. A response was cut once it had 6 MiB, to leave room for one more entry of any size.

**Fix.** A response is cut only where the next entry would take it over 8,128 KiB. That also removes the separate limit for previous values. From cluster version 3 on, a transaction whose
entries would be larger is refused. Holding all transactions to 6 MiB was rejected on paper, since it would refuse far more of what 0.2.0 took.

**Cost.** The very largest transactions now get `TOO_MANY_KEYS`. At cluster version 2 they are still split.

**Test.** `a_transaction_that_puts_and_keeps_large_values_fits_one_response` fails without the fix.

## Still open: the refusal

**Found by** a second reader (a model). Release 0.2.0 promises to take a transaction of 4 MiB (D5), and sets no limit on what it writes.

**Both cannot hold.** A transaction may bring 4 MiB and keep 4 MiB, and its entries have metadata too. No message of 8 MiB (R12) holds the largest, so either it is refused, or `Subscribe` splits it (S6).
Leaving less than 64 KiB for the header would only move the limit. We did not try that.

**Decision.** The fix stays. A split shows half a transaction to a subscriber that relies on S6, while a refusal writes nothing and says why. `a_transaction_of_4_mib_may_keep_as_much_again` is expected to fail.

## Still open: previous values

**Found by** a model that checked the manual against real processes. Plain `Subscribe` with previous values gave a delete of twelve values of 1 MB in two responses, as 0.2.0 does.
No message of 8 MiB holds it, so S6 and R12 cannot both be kept. `a_transaction_fits_one_response_however_large_its_previous_values_are` is expected to fail.

## In release 0.4.0

Neither half is a wrong answer, so both are stated limits, in `docs/data-model.md` and `docs/subscriptions.md`. They are not fixed. The expected failures became
`a_transaction_whose_entries_fit_no_message_is_refused_and_writes_nothing` and `previous_values_that_fit_no_response_come_in_pieces_that_are_marked_continued`.
