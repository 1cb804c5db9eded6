# 4252: At version 4, a waiter's value outlives a purge

**Open.** It is what remains of 2000. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

A lock's key was purged while a dead waiter's place lasted. At version 4 the place keeps its value, so the pass wrote it into the fresh rows, and a later backup had it. It stays after the raise, until the next purge or start. The upgrade's steps say to purge such keys again. An untried cure is to repeat the pass over the rows at the raise.
