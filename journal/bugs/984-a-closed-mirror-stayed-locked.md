# 984: A closed mirror's file stayed locked for a moment

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md).

**How it showed.** A Go program closed a mirror and at once opened it again, while other goroutines started child processes. Once, `OpenMirror` failed with "another mirror is using it".

**Cause.** `Close` closed the lock's file, and did not unlock it. A child shares that lock between its fork and its exec. Rust and Python did the same, and a worker that Python's
`multiprocessing` forks would have held the lock for its whole life.

**Fix.** All three unlock before they close.

**Test.** `a_dropped_file_opens_again_while_a_child_has_its_descriptors`, and its like in Go and Python. A duplicate of the descriptor stands for the child, since it shares the lock in the
same way and needs no race. They also check that a refused mirror, which now unlocks too, does not release the holder's lock.
