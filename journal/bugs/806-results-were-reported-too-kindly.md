# 806: The documents reported results too kindly

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

| what they said | what is true, and what they say now |
|---|---|
| [The check's results](../../audit/RESULTS.md) counted `model-crashes` as passed. | Its first start broke a promise, and only the rerun passed. So 42 worlds passed, and 8 failed. |
| Kubernetes' store tests were said to need no change. | [A feature gate is off for some](../../testing/etcd/README.md). |
| The known issues left out a p99 of 62 s, and backfills that stood still. | Those are bugs 503 and 504, which [the index](../../README.md#known-issues) lists. |

Only documents changed. No world was played again for this, and no test checks these statements.
