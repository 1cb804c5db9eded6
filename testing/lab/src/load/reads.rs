//! Reads of keys and of the log. Linearizable ones come from the writers; stale ones from a few sessions
//! that often turn to another replica, which is when a session could go backward.

use super::Load;
use super::script::{MOVE_PATIENCE, PlannedRead};
use crate::history::{Event, Read};
use crate::scenario::Site;
use crate::system::{Client, Consistency};

impl<C: Client> Load<C> {
    pub(super) async fn read(&self, site: Site, client: &C, plan: PlannedRead) {
        let (query, consistency) = (self.knowledge.query(&plan), plan.consistency);
        let request = async {
            if let Some(elsewhere) = plan.via.map(|index| client.via(index))
                && let Ok(Some(answer)) =
                    tokio::time::timeout(MOVE_PATIENCE, elsewhere.read(query, consistency)).await
            {
                return Some(answer);
            }
            client.read(query, consistency).await
        };
        let (call, answer) = self.call(site, plan.due, request).await;
        let session = (consistency == Consistency::Stale).then_some(plan.client as u64);
        self.recorder.record(Event::Read(Read { call, session, answer: answer.flatten() }));
    }
}
