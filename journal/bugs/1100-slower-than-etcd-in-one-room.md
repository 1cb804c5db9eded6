# 1100: Some calls are slower than etcd's in one room

**Open.** Found by the release's [comparison with etcd](../against-etcd-0.4.0.md#in-one-room), which has the figures. `cargo xtask versus` shows it. There is no test that is expected to fail.

- A lone write waits for [the anchor's sync](../two-syncs.md) as well as the WAL's, and for [four turns in a row](../a-lone-put.md). So does a lone lock.
- A lone keep-alive asks a majority, where etcd's leader answers from memory. [Skipping that is unsound](../a-lone-put.md#a-lone-keep-alive).
- A lone put of 1 MB crosses the links [at their spare rate](../values-ahead-in-one-room.md), so that it holds up no small one.

[A second trace](../a-lone-put.md#after-the-data-path-was-rebuilt) counts a lone put against its floor, and says what the targets would take. The Go library's listings and bursts were part of this bug, and
[are fixed](1130-fragments-were-copied-five-times.md).
