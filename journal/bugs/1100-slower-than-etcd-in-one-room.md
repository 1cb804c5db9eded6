# 1100: Some calls are slower than etcd's in one room

**Open.** Found by the release's [comparison with etcd](../against-etcd-0.4.0.md#in-one-room), which has the figures. `cargo xtask versus` shows it. There is no test that is expected to fail.

- A lone write waits for [the anchor's sync](../two-syncs.md) as well as the WAL's, and for [four turns in a row](../a-lone-put.md). So does a lone lock.
- A lone keep-alive asks a majority, where etcd's leader answers from memory.
- Through our Go library, a listing and a burst to 1,000 watchers were faster than etcd's in 0.2.0, and are now slower. That is not traced. Through etcd's client both are still a little faster, so start with the library and our own API's handlers.
