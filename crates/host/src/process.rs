//! Threads, signals, listening sockets and the limit on open files.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, anyhow};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use quorumline_store::Store;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use crate::limits::{ACCEPT_BACKLOG, BLOCKING_THREADS_MAX, SERVICE_THREADS_MAX, STORE_HELPERS_MAX};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn runtime() -> Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name("service")
        .worker_threads(cores().min(SERVICE_THREADS_MAX))
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .enable_all()
        .build()
        .context("cannot start threads")
}

/// Lets the store borrow blocking threads of the present runtime, one for each further core.
pub fn lend_threads(store: &Store) {
    let runtime = tokio::runtime::Handle::current();
    store.set_helpers((cores() - 1).min(STORE_HELPERS_MAX), move |job| drop(runtime.spawn_blocking(job)));
}

/// Makes a blocking call from a task. The runtime may shut down meanwhile, and a timer would then panic, so the task yields and ends there.
pub async fn blocking<T>(call: impl FnOnce() -> T) -> T {
    let result = tokio::task::block_in_place(call);
    tokio::task::yield_now().await;
    result
}

/// Returns a token that SIGTERM or SIGINT cancels. It has a thread of its own, since a node that starts again replaces its runtime.
pub fn stop_signal() -> io::Result<CancellationToken> {
    let (runtime, stop) = (Builder::new_current_thread().enable_io().build()?, CancellationToken::new());
    let (signalled, told) = (runtime.block_on(async { next_stop_signal() })?, stop.clone());
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(signalled);
        told.cancel();
    })?;
    Ok(stop)
}

/// Also handles SIGHUP and SIGXFSZ, which would otherwise kill the process silently.
fn next_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // Hooks that renew certificates or rotate logs send this one.
    let mut hang_up = signal(SignalKind::hangup())?;
    // The handler stays after the drop. A write beyond the limit on a file's size then fails with an error, which is reported.
    drop(signal(SignalKind::from_raw(nix::libc::SIGXFSZ))?);
    Ok(async move {
        loop {
            tokio::select! {
                _ = terminate.recv() => return,
                _ = interrupt.recv() => return,
                _ = hang_up.recv() => info!("ignoring SIGHUP: certificates are reloaded every second, and the configuration at a restart"),
            }
        }
    })
}

/// Where a member listens if others reach it at `advertised`. A port that `has_tls` lets only certificates in.
pub fn listen_address(advertised: &str, has_tls: bool) -> Result<SocketAddr> {
    let first = advertised.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let resolved = first
        .with_context(|| format!("cannot resolve {advertised}: give the local address under `[listen]`"))?;
    Ok(beyond_own_name(advertised, resolved, has_tls))
}

/// Debian and Ubuntu resolve a host's own name to 127.0.1.1, where no other host could reach us.
fn beyond_own_name(advertised: &str, resolved: SocketAddr, has_tls: bool) -> SocketAddr {
    if resolved.ip() != Ipv4Addr::new(127, 0, 1, 1) || advertised.parse::<SocketAddr>().is_ok() {
        resolved
    } else if has_tls {
        info!(
            advertised,
            "this name is a loopback address here, so listening on every IPv4 address; `[listen]` chooses one"
        );
        (Ipv4Addr::UNSPECIFIED, resolved.port()).into()
    } else {
        warn!(
            advertised,
            "this name is a loopback address here, so only this host can reach the open client port; see `[listen]`"
        );
        resolved
    }
}

/// Opens the client port's socket.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(ACCEPT_BACKLOG)
    };
    bind().map_err(|error| {
        let advice = match error.kind() {
            io::ErrorKind::AddrInUse => "stop the process that has it, or choose another port",
            _ => "give an address of this host to listen on",
        };
        anyhow!("cannot open the client port {address}: {error}; {advice}")
    })
}

/// Each client has a socket and each part of the Store a file, and the usual soft limit is 1,024.
pub fn raise_file_limit() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        warn!(%error, "cannot raise the limit on open files");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_that_blocks_while_its_runtime_shuts_down_ends_without_a_panic() {
        let (runtime, (began, has_begun)) = (runtime().unwrap(), std::sync::mpsc::channel());
        let task = runtime.spawn(async move {
            let pause = || tokio::time::sleep(std::time::Duration::from_secs(3600));
            blocking(|| {
                began.send(()).unwrap();
                // It panics once the runtime's timers are gone.
                std::panic::catch_unwind(|| futures::executor::block_on(pause())).unwrap_err();
            })
            .await;
            pause().await;
        });
        has_begun.recv().unwrap();
        drop(runtime);
        assert!(futures::executor::block_on(task).unwrap_err().is_cancelled());
    }

    #[test]
    fn a_hosts_own_name_on_loopback_opens_only_ports_with_tls_to_other_hosts() {
        for (advertised, resolved, has_tls, expected) in [
            ("a.example:1", "127.0.1.1:1", true, "0.0.0.0:1"),
            ("a.example:1", "127.0.1.1:1", false, "127.0.1.1:1"),
            ("127.0.1.1:1", "127.0.1.1:1", true, "127.0.1.1:1"),
            ("localhost:1", "127.0.0.1:1", true, "127.0.0.1:1"),
        ] {
            assert_eq!(beyond_own_name(advertised, resolved.parse().unwrap(), has_tls).to_string(), expected);
        }
    }
}
