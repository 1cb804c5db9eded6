# 1077: `weather` is slower than in 0.3.0

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

At 5,000 a second, `weather` is [slower than in 0.3.0](../against-0.3.0.md): by 5 ms at the median and 3 at p99, and its longest wait
is 1.3 s where it was 0.6. It is not traced.
