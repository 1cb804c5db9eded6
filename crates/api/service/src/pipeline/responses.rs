//! The mark and the heartbeat that go with a pipeline's answers.

use quorumline_api::{Error, Mark, Pulse};

use super::shared::{Pipelines, Queued};
use crate::marks::{Marks, withhold_if_early};
use crate::role::with_summary;

impl Pipelines {
    /// Checks the marks that came with these answers' calls, and `latest`, since the store may have come as far meanwhile.
    /// Returns the response's own mark.
    pub(super) fn confirm(
        &self,
        marks: Marks,
        answers: &mut [Queued],
        latest: Option<Mark>,
    ) -> Result<Option<Mark>, Error> {
        let unchecked = || answers.iter().filter(|it| !it.is_mark_checked).filter_map(|it| it.mark.as_ref());
        if unchecked().next().is_some() {
            let reached = with_summary(self.role.store(), |summary| summary.position)?;
            marks.check(
                unchecked().filter(|mark| mark.position <= reached).max_by_key(|mark| mark.position),
            )?;
        }
        answers.iter_mut().for_each(|it| withhold_if_early(&mut it.answer, it.mark));
        let shown =
            answers.iter().filter_map(|it| Some(it.answer.response.as_ref()?.position_shown(0))).max();
        let shown = shown.unwrap_or(0);
        marks.check(latest.iter().filter(|_| shown > 0))?;
        marks.at(shown)
    }

    pub(super) fn pulse(&self, received: u64) -> Pulse {
        let (role, is_stopping) = (&self.role, self.shutdown.is_cancelled());
        let pulse = quorumline_door::pulse(role.cluster(), &role.heartbeat(), self.position.get(), received);
        Pulse {
            position: if role.is_verified() { pulse.position } else { 0 },
            serving: pulse.serving && !is_stopping,
            only_forwards: role.only_forwards() && !is_stopping,
            ..pulse
        }
    }
}
