//! Puts etcd's members behind the network.
//!
//! All members know a peer by the same URL, so the address alone cannot say which link a connection should
//! take. Each member is therefore given an HTTPS proxy of its own, and its peers have names that resolve
//! nowhere. The proxy tells where the connection is from, and the name where it goes.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::network::{Port, listen};
use crate::scenario::Site;
use crate::system::Setting;

const REQUEST_BYTES_MAX: usize = 4096;

pub fn peer_url(site: Site) -> String {
    format!("https://site-{site}.invalid:2380")
}

/// The proxies serve until the set is dropped.
pub fn start(setting: &Arc<Setting>) -> Result<JoinSet<()>> {
    let mut proxies = JoinSet::new();
    for from in setting.sites() {
        let (listener, setting) = (listen(setting.network.address(from, Port::Proxy))?, setting.clone());
        proxies.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(tunnel(setting.clone(), from, caller));
            }
        });
    }
    Ok(proxies)
}

async fn tunnel(setting: Arc<Setting>, from: Site, mut caller: TcpStream) -> Result<()> {
    let mut request = Vec::new();
    while !request.ends_with(b"\r\n\r\n") && request.len() < REQUEST_BYTES_MAX {
        request.push(caller.read_u8().await?);
    }
    let is_target = |site: &Site| request.starts_with(format!("CONNECT site-{site}.").as_bytes());
    let to = setting.sites().find(is_target).context("not a request for a peer")?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    setting.network.relay_peer(from, to, caller);
    Ok(())
}
