# 1069: A voter that is catching up says that nothing commits

**Open.** Found by an independent tester (a model) who was [following the manual](../following-the-manual-0.4.0.md). There is no test that is expected to fail.

**How it showed.** Of three replicas, one was dead, and one fetched the keys over a link of 16 Mbit/s while the majority needed its vote. After 25 s its `status` said "Nothing has committed
for 18736 ms, although a majority is heard. Look for disks that hang." Clients had 2,416 writes acknowledged in the last 10 s of that. The line appeared in three runs of three. It did not appear in the
one run in which the replica replayed the log instead. No write or read is affected.

**Cause.** Not traced. The replica applies nothing during the copy, and presumably takes that for a standstill.

**Workaround.** Ask a replica that is not catching up.
