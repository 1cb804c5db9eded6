//! Moves a running client to renewed credentials.

use std::sync::Weak;

use quorumline_pem::is_in_date;
use tokio::{task::spawn_blocking, time::sleep};

use crate::limits::CREDENTIALS_INTERVAL;
use crate::shared::Shared;
use crate::{Config, Credentials, Error};

/// Switches to new credentials. Each connection stays open until its replacement has been opened, unless they lack one
/// of its authorities.
pub(crate) fn renew(shared: &Shared, credentials: Credentials) -> Result<(), Error> {
    let mut current = shared.current.lock();
    // If neither is in date, our clock may be wrong, and there is nothing to lose.
    let has_valid = current.credentials.as_ref().is_some_and(|old| is_in_date(&old.certificate));
    if has_valid && !is_in_date(&credentials.certificate) {
        return Err(Error::Invalid("the new certificate has expired, or is not valid yet".into()));
    }
    let renewed = Config { credentials: Some(credentials), ..current.clone() };
    for (link, endpoint) in shared.driver.endpoints.iter().zip(renewed.endpoints()?) {
        link.send_replace(endpoint);
    }
    *current = renewed;
    Ok(())
}

/// Watches the credentials' folder until the client is dropped. Unusable files, such as half of a new pair, change nothing.
pub(crate) async fn watch(client: Weak<Shared>, mut in_use: Credentials) {
    let mut complaint = None;
    while let Some(folder) = in_use.folder.clone() {
        sleep(CREDENTIALS_INTERVAL).await;
        let files = spawn_blocking(|| Credentials::load(folder)).await;
        let (Ok(files), Some(shared)) = (files, client.upgrade()) else { return };
        let take_up = |files: Credentials| match files == in_use {
            true => Ok(()),
            false => renew(&shared, files.clone()).map(|()| in_use = files),
        };
        let earlier =
            std::mem::replace(&mut complaint, files.and_then(take_up).err().map(|it| it.to_string()));
        if let Some(error) = complaint.as_ref().filter(|_| complaint != earlier) {
            tracing::warn!(error, "the new credentials are unusable: keeping the old");
        }
    }
}
