# 4243: A guessed upload can replace a whole object with a broken one

**Open**, and more likely than in 0.4.0. **Found by** an independent tester (a model), who tried to break the fix of 250. It was found too late for an expected failure.

The survivor lacked the middle chunk of an upload. The successor published it all the same, which deleted the old version. The key is named among the doubts, but nothing says that the object is broken. A publication compares only its marker and its first chunk, and since 250's fix those conditions hold across holes. That fix stays, since without it every guessed upload and chain of conditions was lost.

An untried cure is to leave out a guessed manifest whose chunks are not all there.
