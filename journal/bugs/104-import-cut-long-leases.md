# 104: The import cut long leases

**Found by** an independent tester (a model), on real processes of 0.2.0. A lease of ten years had 366 days after `import-etcd`, which reported success.

**Cause.** The import capped leases at the limit of a key's own time to live. A granted lease has etcd's limit. And the last step ignored that a copy was out of date.

**Fix.** There is no cap, and the import fails if a copy's time to live differs at its end. That costs nothing.

**Test.** `TestImportKeepsLongLeasesAndDropsEndedOnes/long`. The final check has no test.
