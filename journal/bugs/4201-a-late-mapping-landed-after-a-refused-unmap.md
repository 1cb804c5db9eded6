# 4201: A late `identity map` landed after `identity unmap` was refused

**Fixed.** **Found by** an independent tester (a model), who tried to break the fix of [4043](4043-a-late-grant-or-stream-setting.md).

**Cause.** `unmap` said "there is no such rule" and wrote nothing, so the waiting write's condition still held, and the certificate could then write.

**Fix.** An edit that is refused writes the text as it is, which costs one entry. `identity revoke --undo` shares that code.

**Test.** `a_change_of_identities_that_is_refused_still_writes_so_that_earlier_ones_are_void`
