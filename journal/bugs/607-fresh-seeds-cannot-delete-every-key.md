# 607: Some fresh seeds cannot delete every key

**Found by** our own sweep of the simulator, from seed 330987556823 on, at `697aba6c`. It is open.

| seed | how it fails | at `d41f27fe` | at `f339e5a5` |
|---|---|---|---|
| 330987558017 | "stuck before every key is deleted" | passes | passes |
| 330987558039 | the same | fails | passes |
| 330987558081 | the same | no result in 25 s | passes |
| 330987557143 | "nobody submitted this command" | fails | fails |

330987558400, 330987558413, 330987558499, 330987558508, 330987558533 stalled in the same way. The sweep was stopped after some 1,700 seeds.

**Cause.** None is traced. A change of the code gives a seed another history, but the fixes of 601 to 606 lie between those commits, and may have caused the first three.
The last is another fault: a check of safety found a command in the log that it does not know. The product or the checker may be wrong.

**No fix was tried**, and there is no test. `cargo xtask sim --seed N` replays each.
