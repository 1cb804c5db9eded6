# S8: A burst of conditions held up everyone's appends

**How it showed.** One service sent 10 MB of appends with 1,000 failing conditions each. Another's append waited 14 s on two cores.

**Cause.** Admission counted only bytes. A condition takes 10 bytes, and makes every replica look a key up on disk. All of that work fitted in the
lane at once, and slots are applied in order.

**Fix.** In the lane's window, the queue and a writer's share, an append counts as the greater of its bytes and its work: 512 bytes for each
write or condition beyond the first, and 4 KiB for each write of rights or a quota. The links are still charged only its bytes. The excess gets `BUSY`.

**Test.** `a_burst_of_conditions_puts_little_work_ahead_of_another_writer`.

**Cost.** Batches of entries under 512 bytes are admitted more slowly. By arithmetic, the least window holds 8,000 such entries, so with a round trip of
250 ms one replica takes 32,000 a second until its window grows. Single entries, and batches of larger ones, count as before.

**Attacked.** [A lasting flood, many names, long chains and copies of one request](work-outgrew-the-window.md) broke it, and are fixed. Floods of deletes, and leases with 800 tied keys, put at most 0.3 s of applying ahead of another's append.
Floods of single deletes put at most 1.1 s there, with three replicas; they count only their bytes, so seven lanes with grown windows may hold more. The first case still stores its two million keys. On two cores that were shared with
much other work, two runs took 3.0 and 2.0 s of applying at each replica, and the longest waits were 4.7 and 3.4 s. So the aim of 2 s is not shown there.
