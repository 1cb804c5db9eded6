//! Plays the shipped service on three nodes: lease timers, keep-alives, etcd's locks, uploads and rollbacks.
//!
//! Each node has a real store on a simulated disk, and the clock is tokio's paused one. Consensus is left to the other
//! simulator. In its place stands one `log`, which gives the service only what consensus promises: a command may take any
//! time, outlive its caller and its node, or be lost with that node.
//!
//! | module | holds |
//! |---|---|
//! | `log` | the one order of commands, and what they wrote |
//! | `node` | a replica as the service sees it |
//! | `world` | the nodes, their faults, and a client's call |
//! | `leases`, `locks`, `uploads`, `rollbacks` | each one's clients, and the promises that they check |

mod chance;
mod leases;
mod locks;
mod log;
mod node;
mod rollbacks;
mod uploads;
mod world;

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use tokio::time::timeout;

use crate::chance::Chance;
pub use crate::world::Tally;
use crate::world::World;

/// The faults end long before this, and all clients must then finish.
const RUN_MAX: Duration = Duration::from_secs(600);

/// Panics if a promise is broken. A seed fixes the faults and the clients' choices. It does not fix the service's own random
/// numbers, or the order of tasks that wake in the same millisecond, so it may take a few runs to show a failure again.
pub fn simulate(seed: u64) -> Tally {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).max_blocking_threads(1);
    runtime.build().expect("a runtime starts").block_on(async {
        let chance = Chance::new(seed);
        let world = World::new(chance.fork());
        let run = async {
            join!(
                world.run_faults(chance.fork()),
                join_all((0..3).map(|_| leases::hold_leases(&world, chance.fork()))),
                locks::contend(&world, chance.fork()),
                uploads::upload_and_download(&world, chance.fork()),
                rollbacks::write_and_roll_back(&world, chance.fork()),
            );
            leases::check_all_end(&world).await;
        };
        timeout(RUN_MAX, run).await.expect("a client is stuck, although the faults have ended");
        world.into_tally()
    })
}
