//! Unmounts a disk if the lab is killed.
//!
//! FUSE's own `auto_unmount` does not do. Its helper is a process that we cannot wait for, so it can outlive the lab.
//! And it unmounts only if the connection is already dead when it looks, which it may do while the lab is still dying.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A process that waits for the end of a pipe that only the lab holds. Dropping it ends it without an unmount.
pub struct Watcher(Child);

impl Watcher {
    pub fn start(mountpoint: &Path) -> io::Result<Watcher> {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"read _; exec fusermount3 -u -q -z -- "$0""#]).arg(mountpoint);
        // In a process group of its own, it survives a signal to the lab's.
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        shell.spawn().map(Watcher)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
