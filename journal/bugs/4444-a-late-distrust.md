# 4444: A late `identity distrust` removed an authority that was trusted since

**Fixed.** **Found by** an independent tester (a model).

Its delete had no condition. It now shares the code of `rights revoke`. [4043](4043-a-late-grant-or-stream-setting.md) has the design, the cost and the tests.
