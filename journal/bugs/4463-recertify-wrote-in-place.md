# 4463: A replica could not start during `recertify`, or after one that was killed

**Fixed.** **Found by** an independent tester (a model), in the audit's world `certificates`.

**How it showed.** A start exited with `server.pem: it was issued for another key than server.key`. After a killed `recertify` every start did.

**Cause.** It truncated and wrote three files in turn.

**Fix.** Each file is written and synced as `NAME.new`, beside the file that any link leads to and with its owner, and then renamed. The key is renamed before its certificate, and a reader whose pair does not match tries the staged certificate.
The next renewal first finishes one that was cut short. All other files of `init`, `certify` and the authority are replaced in the same way.

**Cost.** Twice the syncs. The folder must be writable, and a file that is mounted by itself into a container keeps its old content there. The Go and Python libraries do not look for a staged certificate.

**Test.** `a_replica_starts_wherever_recertify_is_cut_short`
