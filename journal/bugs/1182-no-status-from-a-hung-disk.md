# 1182: A replica whose disk hung once gave no status within 2 s

**Open, and not traced.** Found by [the independent check](../independent-check-final-0.4.0.md#the-second-final-check), in `stalled-disks` with the seed 14821 on `09335ee9`. No test is expected to fail, since it has not been reproduced.

**How it showed.** Every call to three replicas' disks had hung for 22 s. Two told their status at once, and the third not within 2 s. It was running, since it logged slow requests before and after.
It served again once its disk did, and no answer was wrong.

**Suspects.** The host's load average was about 400. And the check asks on the connection that also carries its pipeline, whose calls had been piling up, so the request may have waited for HTTP/2's window.
We read the status call, and found nothing that waits for a disk. A second run with that seed, on `e711449d`, passed.
