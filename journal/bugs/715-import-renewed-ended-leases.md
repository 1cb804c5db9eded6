# 715: The import renewed leases that had ended

**Found by** an independent tester (a model), on real processes of 0.2.0. While `import-etcd --follow` ran, the copies of etcd's ended leases piled up.

**Cause.** A watch shows the deletes of a lease's keys, but not its end. The import compared the leases only when it stopped.

**Fix.** It does so every 5 s, between two changes. That costs one `LeaseLeases` at etcd each time.

**Test.** `TestImportKeepsLongLeasesAndDropsEndedOnes/ended`.
