# 270: `get --at` printed a purged value as empty

**Found by** a tester (a model), on real processes of 0.3.0.

**How it showed.** `get KEY --at POSITION` of a purged value printed nothing and exited with 0, as for a key whose value was empty. A script that saves an earlier version would install an empty file.

**Cause.** A purged entry comes with `deleted` and `purged_by` set. `get` printed its `value` without a look at either.

**Fix.** `get` exits with 3, as for an absent key, and says that the value was purged. Printing `(purged)` with exit code 0 was rejected: a pipe would take that for the value.

**The other commands that print values.**

| command | before | now |
|---|---|---|
| `get` of several keys, or with `--meta` or `--json` | Showed the mark, and exited with 0 | Shows the mark, and exits with 3 |
| `get --stale` at a follower that [lags behind the purge](214-purged-key-existed.md) | As above | The same fix. HTTP's `GET keys/` there gave 200, and now gives 404. |
| `list --keys-only` | Printed the key like any other, although `--count` left it out | Adds `(purged)` |
| `object get --at` | "is an ordinary key, and no object" | Absent, in every API |
| `list`, `read`, `history`, `subscribe`, `txn`, `--previous` | Showed the mark | Unchanged |

**Test.** `no_command_prints_a_purged_value_as_an_empty_one`.
