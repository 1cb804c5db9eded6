# 4445: `identity unmap` hid that its voiding write had failed

**Fixed.** **Found by** an independent tester (a model).

It said "there is no such rule" whether or not its write had voided an earlier `map`, which then landed. The failure of the write now comes first. [4043](4043-a-late-grant-or-stream-setting.md) has the design, the cost and the tests.
