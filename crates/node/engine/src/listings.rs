//! Tells the peers of the listings that are open here, so that any of them can give the next page.

use std::future::poll_fn;

use prost::Message;
use quorumline_store::{ListingNews, Store};
use tokio::time::sleep;

use super::mailbox::Mailbox;
use crate::limits::LISTING_NEWS_SPACING;

/// It travels as a message about [marks](super::marks), which uses other tags. So a peer that knows only those ignores it.
#[derive(Message)]
struct Listings {
    #[prost(message, repeated, tag = "3")]
    listings: Vec<Listing>,
}

#[derive(Message)]
struct Listing {
    #[prost(uint64, tag = "1")]
    position: u64,
    #[prost(fixed32, tag = "2")]
    range: u32,
    #[prost(uint64, optional, tag = "3")]
    read_bytes: Option<u64>,
    #[prost(fixed64, tag = "4")]
    owner: u64,
}

/// Never returns. A message may be lost, so the store repeats its news at each checkpoint.
pub(super) async fn keep_telling(store: &Store, mailbox: &Mailbox) {
    loop {
        let news = poll_fn(|context| store.poll_listing_news(context)).await.into_iter();
        let listings = news.map(|ListingNews { position, range, owner, read_bytes }| Listing {
            position,
            range,
            owner,
            read_bytes,
        });
        mailbox.post_marks(None, Listings { listings: listings.collect() }.encode_to_vec().into());
        sleep(LISTING_NEWS_SPACING).await;
    }
}

pub(super) fn handle_message(store: &Store, message: &[u8]) {
    for Listing { position, range, owner, read_bytes } in
        Listings::decode(message).unwrap_or_default().listings
    {
        store.handle_listing_news(ListingNews { position, range, owner, read_bytes });
    }
}
