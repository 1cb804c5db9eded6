# 981: An organisation's certificate could not be revoked by its file

**Found by** a tester (a model), who followed `docs/identities.md`.

**How it showed.** `quorumline certificate revoke FILE` failed with "neither a service's certificate nor a peer's".

**Cause.** That check keeps an operator from revoking a server's or an authority's key to no effect. It knows only our own names.

**Fix.** Only the document has changed: it gives the key's fingerprint, which the command takes. The command should also take
the file of a certificate that a rule maps.

**Test.** None in the suites. The tester revoked by the fingerprint, beside a watcher at a replica and one at a proxy.
