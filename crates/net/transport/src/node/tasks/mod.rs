//! The background tasks of one link: `dial` keeps it connected, and `pump` moves its datagrams.

mod dial;
mod pump;

use std::sync::Arc;

pub use self::pump::adopt;
use crate::PeerId;
use crate::link::Link;
use crate::node::Node;
use crate::quic::Purpose;

/// Creates a link and starts its tasks, which run until the node forgets it.
pub fn open_link(node: &Arc<Node>, peer: PeerId, purpose: Purpose) -> Arc<Link> {
    let link = Arc::new(Link::new(peer, purpose));
    let writer = node.runtime.spawn(pump::write(node.clone(), link.clone()));
    let dialler = dial::keep_connected(node.clone(), link.clone());
    node.runtime.spawn(async move {
        dialler.await;
        writer.abort();
    });
    link
}
