# M9: A member's second address never linked on a slow network

**How it showed.** Members whose names had two addresses, of which the first was dead, never linked over a round trip of 1.2 s.

**Cause.** Attempts took the addresses in turn, and their lifetimes from the sequence 1, 2, 1, 4... So the second address always got 1 s.

**Fix.** Each address gets the whole sequence.

**Test.** `every_address_of_a_name_keeps_getting_patient_attempts`.

**Cost.** As many attempts may be open for each address as were open for all.

**Attacked.** By reading only. Each address gets every lifetime whatever their number, also if a lookup changes it. Nothing broke.
