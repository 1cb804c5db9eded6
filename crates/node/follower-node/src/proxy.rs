//! What a proxy's watches ask of its source.

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use quorumline_api::{Code, Error, SubscribeRequest, SubscribeResponse};
use quorumline_client::{self as client, Event, Start, Subscription, Watch};
use quorumline_port::errors;
use quorumline_service::proxy::limits::RETRY_PAUSE;
use quorumline_service::proxy::{Proxy, Readable, Watched};
use quorumline_service::with_summary;
use quorumline_state::Level;
use tokio::time::sleep;

use super::handle::Handle;
use super::history;

impl Proxy for Handle {
    fn watched(&self) -> &Watched {
        &self.relay.as_ref().expect("only a proxy's role gives this out").watched
    }

    fn readable(&self) -> Readable {
        let rights = self
            .own_name()
            .and_then(|name| with_summary(&self.store, |it| it.rights(&name)).ok())
            .unwrap_or_default();
        let serves = self.served().clone();
        Box::new(move |prefix| {
            serves.cover(prefix.as_bytes()) && rights.allow(Level::Read, prefix.as_bytes())
        })
    }

    fn subscribe(&self, request: SubscribeRequest) -> BoxStream<'static, Result<SubscribeResponse, Error>> {
        let SubscribeRequest { from, prefix, keys, with_meta, from_revision, from_time_ms, .. } = request;
        let start = if from == 0 { Start::Now } else { Start::Position(from) };
        // A watch of the prefix would lack the rights and the entries without a key.
        let client = self.upstream.client();
        let subscription = match keys {
            Some(keys) => client.watch(start, Watch::new(keys)),
            None => client.subscribe(start, prefix).with_meta(),
        };
        let subscription = subscription.not_before_revision(from_revision).since_time_ms(from_time_ms);
        let own = Own { handle: self.clone(), subscription: subscription.with_progress(), with_meta };
        stream::try_unfold(Box::new(own), async |mut own| Ok(own.next().await?.map(|next| (next, own))))
            .boxed()
    }
}

/// One watch's own subscription at the source.
struct Own {
    handle: Handle,
    subscription: Subscription,
    with_meta: bool,
}

impl Own {
    /// `None` if what has come may be from a clone of the cluster.
    async fn next(&mut self) -> Result<Option<SubscribeResponse>, Error> {
        let Event::Entries(mut entries) = self.subscription.next().await.map_err(to_api)? else {
            return Err(errors::unavailable("a proxy whose source has sent a snapshot unasked"));
        };
        let source =
            self.subscription.fed_by().and_then(|fed_by| self.handle.upstream.connection(fed_by.address));
        if !OptionFuture::from(source.map(|source| history::confirm(&self.handle, source)))
            .await
            .unwrap_or(false)
        {
            sleep(RETRY_PAUSE).await;
            return Ok(None);
        }
        entries.iter_mut().filter(|_| !self.with_meta).for_each(|entry| entry.meta = None);
        let (position, revision) = (self.subscription.position(), self.subscription.revision());
        Ok(Some(SubscribeResponse { entries, position, revision, ..SubscribeResponse::default() }))
    }
}

fn to_api(error: client::Error) -> Error {
    let with_code = |code| Error::new(code, error.to_string());
    match error {
        client::Error::Trimmed { first_position } => Error { first_position, ..with_code(Code::Trimmed) },
        client::Error::Compacted { revision } => errors::compacted(revision),
        client::Error::Denied(_) => with_code(Code::Denied),
        client::Error::Invalid(_) => with_code(Code::Invalid),
        _ => with_code(Code::Unavailable),
    }
}
