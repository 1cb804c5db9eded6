# 2701: The runbook for a new authority took etcd's clients down

**Fixed** in the manual. **Found by** an independent tester (a model), with Kubernetes, CoreDNS and Traefik.

**How it showed.** After the last step those programs failed every call, or kept old routes in silence, until they were restarted.

**Cause.** etcd's Go client reads the CA's file only at its start. The manual said that nothing needs a restart.

**Fix.** The runbook has two restarts, which is its cost. No test plays it with those programs, and no alert tells of a client that refuses a replica's certificate.
