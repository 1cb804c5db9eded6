# 727: Go and Python kept an old key for seconds, and lost their locks

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A service was certified again, and its old certificate was revoked 2 s later. Go and Python clients of seven replicas
were denied, and lost their locks in about half of the rounds.

**Cause.** Their links hung up before they dialled with the new key, and so took turns, a second apart.

**Fix.** Once the new files are read, every link opens a connection beside its old one and moves to that, as Rust's do. It uses the means of
[702](702-a-lock-is-lost-in-a-short-silence.md). Only a link whose attempt fails still waits for its turn.

**Limit.** The files are read once a second, in all three libraries. A revocation within that second still denies the client's calls.

**Test.** `a_client_takes_up_a_new_key_at_once_however_many_addresses_it_has` failed in Go and Python before the fix.
