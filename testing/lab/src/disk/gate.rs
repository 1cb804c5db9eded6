//! Holds a process's syncs at the door of the kernel, which is how a disk is made slow, or fails.
//!
//! The delay cannot be served inside FUSE: the kernel keeps a file locked while its sync is outstanding
//! there, so every write to it would wait too, as none does on a real disk. Instead a seccomp filter
//! reports each `fsync` and `fdatasync` before it begins, and the gate lets it go on after the delay.
//! Filters are inherited, so the gate keeps one filtered thread, and processes are started from there.

#![allow(unsafe_code, reason = "no safe crate wraps seccomp's user notifications")]

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::Mutex;

type Job = Box<dyn FnOnce() + Send>;

pub struct Gate {
    orders: Arc<Mutex<Orders>>,
    jobs: mpsc::SyncSender<Job>,
}

#[derive(Default)]
struct Orders {
    delay: Duration,
    failing_folder: Option<PathBuf>,
    skipped_folder: Option<PathBuf>,
}

impl Gate {
    pub fn new() -> io::Result<Gate> {
        let (jobs, queue) = mpsc::sync_channel::<Job>(1);
        thread::Builder::new().name("launcher".into()).spawn(move || queue.iter().for_each(|job| job()))?;
        let gate = Gate { orders: Arc::default(), jobs };
        let listener = Arc::new(gate.behind(filter_this_thread)?);
        let orders = Arc::clone(&gate.orders);
        thread::Builder::new().name("sync gate".into()).spawn(move || keep(&listener, &orders))?;
        Ok(gate)
    }

    pub fn set_delay(&self, delay: Duration) {
        self.orders.lock().delay = delay;
    }

    /// Fails the next sync of anything in `folder`. Later ones succeed, as they do in Linux, although
    /// what the failed one covered may be lost.
    pub fn fail_once(&self, folder: PathBuf) {
        self.orders.lock().failing_folder = Some(folder);
    }

    /// Syncs of anything in `folder` succeed, after any delay, without reaching the device.
    pub fn skip_syncs(&self, folder: PathBuf) {
        self.orders.lock().skipped_folder = Some(folder);
    }

    /// Runs `job` on the filtered thread, which lives as long as the gate.
    pub fn behind<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = mpsc::sync_channel(1);
        self.jobs.send(Box::new(move || drop(done.send(job())))).expect("the launcher outlives the gate");
        result.recv().expect("the job panicked")
    }
}

/// Returns the descriptor on which the syncs of this thread and all that it starts are reported.
fn filter_this_thread() -> io::Result<OwnedFd> {
    let step =
        |code: u32, skip_if_true, k| libc::sock_filter { code: code as u16, jt: skip_if_true, jf: 0, k };
    let equals = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
    let mut steps = [
        step(
            libc::BPF_LD | libc::BPF_W | libc::BPF_ABS,
            0,
            std::mem::offset_of!(libc::seccomp_data, nr) as u32,
        ),
        step(equals, 2, libc::SYS_fsync as u32),
        step(equals, 1, libc::SYS_fdatasync as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // As with a real sync, no signal but a fatal one cuts the wait short. The filter is no sandbox, so it
    // should not cost the process the processor's speculation either.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    nix::sys::prctl::set_no_new_privs()?;
    // SAFETY: `program` and the steps that it points to outlive the call, which copies them.
    let listener =
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
    if listener < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the kernel has just opened this descriptor, and nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(listener as RawFd) })
}

/// Lets syncs through until the last thread behind the gate has ended.
fn keep(listener: &Arc<OwnedFd>, orders: &Mutex<Orders>) {
    loop {
        let mut ready = [PollFd::new(listener.as_fd(), PollFlags::POLLIN)];
        if poll(&mut ready, PollTimeout::NONE).is_err() {
            continue;
        }
        if ready[0].revents().is_some_and(|events| events.contains(PollFlags::POLLHUP)) {
            return;
        }
        let Some(sync) = receive(listener) else { continue };
        let delay = orders.lock().delay;
        let result =
            orders.lock().skipped_folder.as_ref().is_some_and(|folder| is_in(&sync, folder)).then_some(0);
        if orders.lock().failing_folder.take_if(|folder| is_in(&sync, folder)).is_some() {
            release(listener, &sync, Some(libc::EIO));
        } else if delay.is_zero() {
            release(listener, &sync, result);
        } else {
            let listener = Arc::clone(listener);
            thread::spawn(move || {
                thread::sleep(delay);
                release(&listener, &sync, result);
            });
        }
    }
}

fn is_in(sync: &libc::seccomp_notif, folder: &Path) -> bool {
    let file = std::fs::read_link(format!("/proc/{}/fd/{}", sync.pid, sync.data.args[0]));
    file.is_ok_and(|file| file.starts_with(folder))
}

/// `None` if the caller was interrupted or killed since it was reported.
fn receive(listener: &OwnedFd) -> Option<libc::seccomp_notif> {
    // SAFETY: the struct is plain integers, and the kernel wants it zeroed.
    let mut sync: libc::seccomp_notif = unsafe { std::mem::zeroed() };
    // SAFETY: this request writes one `seccomp_notif` through the pointer.
    let result = unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut sync) };
    (result == 0).then_some(sync)
}

/// Lets the sync run, or ends it with an error number, which is 0 for success.
/// Fails only if the caller has been killed meanwhile, and then its sync never happens.
fn release(listener: &OwnedFd, sync: &libc::seccomp_notif, error: Option<i32>) {
    let flags = if error.is_some() { 0 } else { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 };
    let response = libc::seccomp_notif_resp { id: sync.id, val: 0, error: -error.unwrap_or(0), flags };
    // SAFETY: this request reads one `seccomp_notif_resp` through the pointer.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
}
