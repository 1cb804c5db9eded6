# 2815: Some certificates are refused without a reason

**Open, and not traced.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** A client gets a bare TLS alert if its certificate has a P-521 key, is signed with SHA-512, is only for servers, or has a long chain. The node logs nothing.

**What it would take.** Log why a handshake failed, at a bounded rate. That has not been tried.

**No test is expected to fail.** It needs a running node and its log, and we had no time to write one.
