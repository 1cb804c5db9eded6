# A revoked key could read what was written after its revocation

**How it showed.** In the independent check's world `revocation`, a revoked key read from a replica that had returned on an empty disk, 13 to 21 s after the revocation. The replica served for 0.3 s before its first denial.

**Cause.** The client port read the list of revoked keys from the store once a second. Rights are judged after each read, by the state that the read came from, but keys were not. So a thief could read
for up to a second after a node had applied the revocation. After a catch-up, that second showed all that had been written since, such as the secret that replaced the stolen one.

| option | verdict |
|---|---|
| Reload before a replica says that it serves | Leaves the second at every running replica and follower. |
| Read the list from the store for each call | A second lookup for every read and every response to a subscriber. |
| Keep the list in the state machine, like rights | Needs a new row, which existing stores lack. |
| **The machine notes the position by which the list last changed** | Chosen. A machine that was loaded takes its own position, so nothing is stored. A read looks at the store only if the port's list is older than that. |

An append pays one comparison of its key. A thief's appends can still pass for a second, and at a node that is behind, as the manual says.

**Test.** `a_revoked_certificate_is_shown_nothing_that_was_written_after_its_revocation`.
