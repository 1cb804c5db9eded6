# 984: A closed mirror's file stayed locked for a moment

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md). It is open.

**How it showed.** A Go program closed a mirror and at once opened it again, while other goroutines started child processes. Once, `OpenMirror` failed with "another mirror is using it".

**Cause**, inferred. `Close` closes the lock's file, and does not unlock it. A child shares that lock between its fork and its exec. Rust and Python were not tried.

**Fix.** None yet. Unlocking before the close should cure it. There is no test.
