# 4041: An import times out on a link that could carry it

**Open.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it shows.** `import-etcd` of 45 MB over 16 Mbit/s fails after 20 s, and blames a missing majority. The first copy is then incomplete, and an import into a new cluster fails in the same way. Values of 10 KB need about 8 Mbit/s.

**Cause.** `write` in `import/copy.rs` keeps 2,000 revisions in flight, however large they are, and each one's timeout runs while it waits behind the others.

**Workaround.** It passed with `--timeout 5m`.

**What it would take.** Bound the bytes in flight by what was acknowledged lately. That has not been tried.

**No test is expected to fail.** It needs a real etcd, a real cluster and a slow link between them, so it would depend on the host's speed.
