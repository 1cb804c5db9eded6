# 741: No alert covered a dead follower, and a certificate's page ended when it expired

**Found by** an independent tester (a model), on certificates, rights and packages, in a real Prometheus.

**Cause.** Only the replicas' job was tested for `up`. A caller's certificate leaves the metrics with its connection, which closes at the expiry.

**Fix.** `QuorumlineFollowerDown` is new. A caller's certificate that was seen with under two minutes left keeps the page for an hour. `keep_firing_for` was rejected, since it would also go on after a renewal.

The same tester saw that the manual's way to run `rejoin` in Kubernetes began with a command in a container that exits within 8 ms. It now names `kubectl debug` for that case. **We had no cluster to try that on.**

**Cost.** None.

**Test.** A case in `deploy/alerts.test.yml`, written with the fix.
