//! The background tasks of one link: `dial` keeps it connected, and `adopt` watches each of its connections.

mod adopt;
mod dial;

use std::sync::Arc;

pub use self::adopt::adopt;
use crate::PeerId;
use crate::link::Link;
use crate::node::Node;
use crate::quic::Purpose;

/// Creates a link and starts its dialler, which runs until the node forgets it.
pub fn open_link(node: &Arc<Node>, peer: PeerId, purpose: Purpose) -> Arc<Link> {
    let link = Arc::new(Link::new(peer, purpose));
    node.runtime.spawn(dial::keep_connected(node.clone(), link.clone()));
    link
}
