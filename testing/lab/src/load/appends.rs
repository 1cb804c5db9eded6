//! Appends: plain, conditional, sent twice, and during the warm-up also in atomic batches.

use std::pin::pin;

use super::script::PlannedAppend;
use super::{Load, values};
use crate::history::{self, Event, Outcome, Read};
use crate::scenario::Site;
use crate::system::{Client, Consistency};

impl<C: Client> Load<C> {
    /// Returns whether it was answered.
    pub(super) async fn append(&self, site: Site, client: &C, plan: PlannedAppend) -> bool {
        let value =
            |number, bytes| values::value(self.scenario.load.values, self.scenario.seed, number, bytes);
        let (write, entries) = self.knowledge.write(&plan, value);
        let id = tokio::sync::OnceCell::new();
        let send = async |client: &C, copy| {
            // Pinned here, since a future that is passed by value takes its room again in each function.
            let request = pin!(async {
                match id.get_or_try_init(|| client.request_id()).await {
                    Ok(id) => client.append(*id, &write).await,
                    Err(error) => Outcome::Unknown(error.to_string()),
                }
            });
            let (call, outcome) = self.call(site, plan.due, request).await;
            let outcome = outcome.unwrap_or_else(|| Outcome::Unknown("gave up".into()));
            if call.due >= 0 && plan.copy_via.is_none() {
                let flags = (call.due as u64) << 8 | (site as u64) << 1 | outcome.is_answer() as u64;
                let waits = ((call.done - call.due) as u64) << 32 | (call.done - call.sent) as u64;
                quorumline_version::trace::request(quorumline_version::trace::CLIENT, id.get().map_or(0, |id| C::trace_key(*id)), waits, flags);
            }
            self.knowledge.learn(&entries, &outcome);
            let (request, entries, condition) = (plan.request, entries.clone(), write.condition);
            let append = history::Append {
                call,
                request,
                copy,
                hog: plan.hog,
                entries,
                condition,
                lease: None,
                session: self.knowledge.session_of(&plan),
                outcome,
            };
            let (reread, is_answered) = (self.knowledge.reread(&append), append.outcome.is_answer());
            self.recorder.record(Event::Append(append));
            if let Some((session, query)) = reread {
                let (call, answer) =
                    Box::pin(self.call(site, call.done, client.read(query, Consistency::Stale))).await;
                self.recorder.record(Event::Read(Read {
                    call,
                    session: Some(session),
                    answer: answer.flatten(),
                }));
            }
            is_answered
        };
        match plan.copy_via {
            None => send(client, false).await,
            Some(index) => {
                let other = client.via(index);
                Box::pin(futures::future::join(send(client, false), send(&other, true))).await.0
            }
        }
    }
}
