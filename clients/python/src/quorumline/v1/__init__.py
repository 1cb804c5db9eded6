"""Message types generated from `proto/` by `cargo xtask stubs`."""
