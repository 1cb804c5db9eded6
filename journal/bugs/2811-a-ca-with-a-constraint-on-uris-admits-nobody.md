# 2811: A CA with a name constraint on URIs admits nobody

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The organisation's CA may issue only URIs of one domain. The cluster accepts that CA, but then none of its certificates, and no message says why.

**Cause.** `webpki`, which checks the chains, refuses a URI under any constraint on URIs.

**What it would take.** `init` and `identity trust` should refuse such a CA, and name the constraint. That has not been tried.

**Expected to fail:** `an_authority_with_a_constraint_on_uris_either_works_or_is_refused`. It covers the CA of `init`, and not that of `identity trust`.
