//! Keeps a statically linked binary from loading the host's libraries.
//!
//! glibc loads each plugin that `/etc/nsswitch.conf` names, and with it the host's own `libc.so`. In a static binary that was
//! built with another version, that can crash. `files` and `dns` are built in since glibc 2.34, so we use only those.

#![allow(unsafe_code, reason = "no safe crate wraps this function of `nss.h`")]

use std::ffi::{c_char, c_int};

unsafe extern "C" {
    fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
}

/// Call it before any thread starts.
pub fn use_only_built_in_lookups() {
    if cfg!(target_feature = "crt-static") {
        // `passwd` gives the home folder, where `$HOME` is not set.
        for (database, services) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
            // SAFETY: both strings are static and terminated, and no other thread can be in a lookup yet.
            unsafe { __nss_configure_lookup(database.as_ptr(), services.as_ptr()) };
        }
    }
}
