//! Submits the compactions that [`Compactor`] decides on. Several replicas may submit the same, and the later ones change nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorumline_engine::Handle;
use quorumline_state::{
    AutoCompaction, COMPACTION_KEY, ClientId, ClusterVersion, Command, Compactor, Operation, Request,
    RequestId,
};
use quorumline_store::Store;
use tokio::sync::oneshot;

use crate::limits::COMPACTION_INTERVAL;

/// Never returns. `is_advised` says whether the cluster keeps history, and has neither the default nor a setting for it.
pub async fn run(engine: Handle, is_advised: Arc<AtomicBool>) {
    let mut compactor = Compactor::default();
    loop {
        tokio::time::sleep(COMPACTION_INTERVAL).await;
        let (engine, is_advised) = (engine.clone(), is_advised.clone());
        // A disk that hangs must not hold up a thread that serves requests.
        let step = move || {
            let applied = step(&engine, &mut compactor, &is_advised);
            (compactor, applied)
        };
        let Ok((same, applied)) = tokio::task::spawn_blocking(step).await else { return };
        compactor = same;
        if let Some(applied) = applied {
            _ = applied.await;
        }
    }
}

fn step(
    engine: &Handle,
    compactor: &mut Compactor,
    is_advised: &AtomicBool,
) -> Option<oneshot::Receiver<()>> {
    let (revision, issued_at) = decide(engine, engine.store(), compactor, is_advised)?;
    tracing::info!(revision, "compacting the oldest history");
    let id = RequestId { client: ClientId { issued_at, nonce: rand::random() }, sequence: 1 };
    let request = Request { operation: Operation::Compact { revision }, ..Request::append(id, Vec::new()) };
    let (done, applied) = oneshot::channel();
    engine.submit(&Command::Request(request), move |_| _ = done.send(()));
    Some(applied)
}

/// The revision to compact at, and the log's position.
fn decide(
    engine: &Handle,
    store: &Store,
    compactor: &mut Compactor,
    is_advised: &AtomicBool,
) -> Option<(u64, u64)> {
    // A replica that lags may have missed a change of the setting.
    if engine.status().obstacle().is_some() || store.versions().cluster < ClusterVersion::V4 {
        return None;
    }
    let text = store.get(COMPACTION_KEY.as_bytes()).ok()?.entry.and_then(|it| it.value).unwrap_or_default();
    let chosen = AutoCompaction::parse(&text).ok()?;
    let decided = store.with_machine(|machine| {
        let setting = chosen.unwrap_or_else(|| AutoCompaction::default_of(machine));
        let can_fill = setting == AutoCompaction::Off && machine.uncompacted().floor().is_some();
        is_advised.store(can_fill && chosen.is_none(), Relaxed);
        Some((compactor.tick(engine.now(), machine, setting)?, machine.position()))
    });
    decided.ok()?
}
