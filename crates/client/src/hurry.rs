//! Gets a renewal through as soon as a silence ends.
//!
//! TCP doubles its pause before each resending, so a connection stays silent for up to as long again as the network was. A
//! fresh one does not. So the links are told to dial beside their silent connections, the more often the less time is left.
//!
//! They shake hands only once these dials show that packets were lost. A paused replica's kernel accepts every dial, and has the
//! renewal already. Handshakes would only pile up in front of it.

use std::convert::Infallible;

use tokio::time::{Instant, sleep};

use crate::Client;
use crate::limits::{HURRY_GAP_MIN, HURRY_STEPS};
use crate::net::input::Input;

impl Client {
    /// Runs `work`, which should end by the first of these times, or failing that by the next.
    pub(crate) async fn hurrying<T>(&self, deadlines: &[Instant], work: impl Future<Output = T>) -> T {
        let hurry = async {
            sleep(HURRY_GAP_MIN).await;
            for deadline in deadlines {
                while let Some(left) = deadline.checked_duration_since(Instant::now()) {
                    self.shared.driver.inputs.hint(Input::Hurry);
                    sleep(HURRY_GAP_MIN.max(left / HURRY_STEPS)).await;
                }
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            result = work => result,
            never = hurry => match never {},
        }
    }
}
