# The target's sizes, measured for 0.4.0

## The questions for a larger machine

Six cores carried a tenth of the keys and of the writers, and 14 hubs with a tenth of the appends. That leaves questions which need about 32 cores for over an hour, and one machine is the least that answers them.

1. With [the two fixes](hubs-that-lag.md), when does the last of 240 followers get an append in the whole of `weather`?
2. Are 100,000 writers all served within 10 s when a replica is killed? What do [130,000 expiries](leases-that-end-together.md) cost another service once the replicas have cores of their own?
3. Is every answer right, and are memory and disk level, in an hour at 20,000 appends a second under random faults that begins with an upgrade from 0.3.0?
