# 2503: A plain subscriber got no GOAWAY

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A client of generated stubs that had once called `Subscribe` was cut off after its certificate expired, with its open writes.

**Cause.** The port took every subscriber for one of our libraries, which move to a new certificate by themselves.

**Fix.** A subscriber counts as a library only if it asks for fragments, as all three do.

**Cost.** None.

**Test.** `a_certificate_rotates_without_a_failed_call`, whose stock client now subscribes first.
