# 2705: A successor's folder lacked the certificates to revoke

**Fixed** in the manual. **Found by** an independent tester (a model), who followed it.

**How it showed.** The runbook for revoking names the CA's copy of a certificate. After `restore --keep-authority`, the new folder had no copy of those that were issued before, although they stayed valid.

**Cause.** The restore takes the CA's key and certificate, but not `authority/issued`.

**Fix.** The manual says to copy the services' files, which is one more step. The restore could do that itself, which was not tried. No test plays the step.
