# The speed of 0.5.0

Runs on a quiet machine with 32 cores, with release builds and the data in memory. The old code is `8bd321c7`, and the new `52855c54`.

## `weather-50k`

Every append was answered, and every promise kept. Waits are in ms.

| run | p50 | p99 | p99.9 | longest | worst site p99 (lhr) | longest gap | cores | µs | MiB | clients' µs | sjc current, s | core-seconds waited for the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old 1 | 235.0 | 332.8 | 393.3 | 508 | 380.2 | 74 | 1.54 | 30.9 | 890 | 97.7 | 7.2 | 43.6 |
| new 1 | 232.8 | 326.6 | 391.1 | 520 | 378.7 | 79 | 1.22 | 24.4 | 808 | 71.5 | 7.2 | 2.0 |
| old 2 | 234.3 | 327.5 | 395.5 | 513 | 379.4 | 41 | 1.40 | 27.9 | 864 | 95.3 | 6.0 | 3.0 |
| new 2 | 232.7 | 332.7 | 448.8 | 609 | 380.1 | 206 | 1.26 | 25.2 | 783 | 73.9 | 7.3 | 3.9 |
| old 3 | 233.9 | 332.7 | 395.9 | 777 | 380.1 | 71 | 1.37 | 27.4 | 844 | 94.1 | 6.0 | 4.5 |
| new 3 | 234.3 | 330.1 | 395.4 | 540 | 378.5 | 58 | 1.29 | 25.7 | 797 | 74.9 | 11.2 | 4.3 |
