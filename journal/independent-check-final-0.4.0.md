# The final independent check of 0.4.0

[The results](../audit/RESULTS.md) have the verdict.
