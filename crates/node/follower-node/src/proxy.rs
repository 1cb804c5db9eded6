//! What a proxy's watches ask of its source.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Error, SubscribeRequest, SubscribeResponse};
use quorumline_client::{self as client, Event, Start, Subscription, Watch};
use quorumline_port::errors;
use quorumline_service::limits::READ_PATIENCE_MIN;
use quorumline_service::proxy::{Proxy, Readable, Watched};
use quorumline_service::with_summary;
use quorumline_state::Level;
use tokio::time::timeout;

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
        let SubscribeRequest {
            from, prefix, snapshot, keys, with_meta, with_previous, from_revision, ..
        } = request;
        let start = match from {
            _ if snapshot => Start::Snapshot,
            0 => Start::Now,
            from => Start::Position(from),
        };
        // A watch of the prefix would lack the rights and the entries without a key.
        let client = self.upstream.client();
        let subscription = match keys {
            Some(keys) => client.watch(start, Watch::new(keys)),
            None => client.subscribe(start, prefix).with_meta(),
        };
        let subscription = subscription.with_previous(with_previous).not_before_revision(from_revision);
        let own = Own {
            handle: self.clone(),
            subscription: subscription.with_progress(),
            with_meta,
            has_sent: false,
        };
        stream::try_unfold(Box::new(own), async |mut own| Ok(Some((own.next().await?, own)))).boxed()
    }
}

/// One watch's own subscription at the source.
struct Own {
    handle: Handle,
    subscription: Subscription,
    with_meta: bool,
    has_sent: bool,
}

impl Own {
    async fn next(&mut self) -> Result<SubscribeResponse, Error> {
        let (part, mut entries, position) = loop {
            match self.next_event().await? {
                Event::Entries(entries) => break (Part::Tail, entries, self.subscription.position()),
                Event::Snapshot { entries, position } if !entries.is_empty() => {
                    break (Part::Snapshot, entries, position);
                }
                Event::SnapshotEnd { position } => break (Part::Snapshot, Vec::new(), position),
                Event::SnapshotBegin if self.has_sent => {
                    return Err(Error::new(
                        Code::Trimmed,
                        "the source cannot go on from here: start again with a snapshot",
                    ));
                }
                Event::SnapshotBegin | Event::Snapshot { .. } => {}
            }
        };
        self.has_sent = true;
        entries.iter_mut().filter(|_| !self.with_meta).for_each(|entry| entry.meta = None);
        let revision = self.subscription.revision();
        Ok(SubscribeResponse {
            part: part.into(),
            entries,
            position,
            revision,
            ..SubscribeResponse::default()
        })
    }

    async fn next_event(&mut self) -> Result<Event, Error> {
        let event = loop {
            match timeout(READ_PATIENCE_MIN, self.subscription.next()).await {
                Ok(event) => break event.map_err(to_api)?,
                Err(_) if self.subscription.since_last_part().is_some_and(|age| age < READ_PATIENCE_MIN) => {}
                Err(_) => return Err(errors::unavailable("a proxy whose source does not answer")),
            }
        };
        let source =
            self.subscription.fed_by().and_then(|fed_by| self.handle.upstream.connection(fed_by.address));
        match source {
            Some(source) if history::confirm(&self.handle, source).await => Ok(event),
            _ => Err(errors::unavailable(history::UNCONFIRMED)),
        }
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
