# Reads in one room

**Problem.** With three replicas on one machine, 64 callers' stale gets were slower than etcd's, and each cost the servers 60 µs. A get that finds its bytes in memory takes a few. The rest was the way
to a blocking thread and back, with a task, a semaphore and a timer on each leg.

## Gets are answered in place

A service thread must never wait for the disk, or one hung read would stop the port's pulses and every other caller.

| option | verdict |
|---|---|
| Read in place, always | Three times the rate in a trial, and a hung disk hangs the port. |
| Only keys in the store's memory | That is the last few megabytes, so most gets would miss. |
| A cache of values | It would hold what the page cache has already. |
| **Try in place with `preadv2(RWF_NOWAIT)`, and give up on a miss** | Chosen. A miss costs one system call more. |

The read also gives up if applying holds the store's lock for a millisecond, since that may be waiting for the disk. Files are opened with `O_NOATIME`, because the update of an access time can wait for
the file system's journal. A file system that refuses the flag, such as FUSE, gets the old way for every read of a file. Gets, reads of up to 16 entries and transactions that read up to 16 single keys are tried so.
