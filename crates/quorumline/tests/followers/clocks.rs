//! A follower's staleness is a bound, whatever happens to its clocks.

use std::fs;
use std::process::Command;
use std::time::Instant;

use super::harness::succeed;
use super::*;

const HOUR_MS: u64 = 3_600_000;

/// While the file `fast` exists, the wall clock is an hour ahead. `slept` stands for a suspension of an hour, which the
/// monotonic clock does not count, and `paused` for a virtual machine's pause, which the boot clock does not count either.
/// `hidden` stands for a pause of ten seconds that no clock counts.
const CLOCKS: &str = r#"
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME && access("fast", F_OK) == 0) time->tv_sec += 3600;
        if (clock == CLOCK_REALTIME && access("paused", F_OK) == 0) time->tv_sec += 3600;
        if ((clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) && access("slept", F_OK) == 0) time->tv_sec += 3600;
        if (access("hidden", F_OK) == 0) time->tv_sec -= 10;
        return result;
    }"#;

fn compile_clocks(folder: &std::path::Path) {
    fs::write(folder.join("clocks.c"), CLOCKS).unwrap();
    succeed(Command::new("cc").current_dir(folder).args(["-shared", "-fPIC", "-o", "clocks.so", "clocks.c"]));
}

fn spawn(follower: &mut Follower) {
    let mut command = follower.command();
    command.current_dir(&follower.folder).env("LD_PRELOAD", follower.folder.join("clocks.so"));
    follower.spawn_as(command);
}

/// A follower that has caught up with a fast wall clock, and whose only source has since died.
async fn cut_off_follower() -> (Cluster, Follower) {
    let mut cluster = Cluster::start(1).await;
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    compile_clocks(&follower.folder);
    fs::write(follower.folder.join("fast"), "").unwrap();
    spawn(&mut follower);
    staleness_ms(&follower).await;
    cluster.kill(&[0]);
    (cluster, follower)
}

async fn staleness_ms(follower: &Follower) -> u64 {
    let read = || serde_json::from_str::<serde_json::Value>(&follower.curl("/v1/keys/k?stale=true")).ok();
    eventually("a stale read is answered", async || read()?["staleness_ms"].as_u64()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn staleness_counts_a_suspension() {
    let (_cluster, follower) = cut_off_follower().await;
    follower.until_status("it is cut off", |status| status["source"].is_null()).await;
    fs::write(follower.folder.join("slept"), "").unwrap();
    assert!(staleness_ms(&follower).await >= HOUR_MS);
}

#[tokio::test(flavor = "multi_thread")]
async fn staleness_counts_a_pause_that_only_the_wall_clock_shows() {
    let (_cluster, follower) = cut_off_follower().await;
    follower.until_status("it is cut off", |status| status["source"].is_null()).await;
    fs::write(follower.folder.join("paused"), "").unwrap();
    assert!(staleness_ms(&follower).await >= HOUR_MS);
}

#[tokio::test(flavor = "multi_thread")]
async fn staleness_outlasts_a_correction_of_the_wall_clock_and_a_restart() {
    for is_corrected_while_running in [true, false] {
        let (_cluster, mut follower) = cut_off_follower().await;
        let cut_at = Instant::now();
        if is_corrected_while_running {
            fs::remove_file(follower.folder.join("fast")).unwrap();
        }
        let later = staleness_ms(&follower).await + 3000;
        follower.until_status("time passes", |status| status["staleness_ms"].as_u64() > Some(later)).await;
        follower.stop();
        let _ = fs::remove_file(follower.folder.join("fast"));
        spawn(&mut follower);
        let (least, reported) = (cut_at.elapsed().as_millis() as u64, staleness_ms(&follower).await);
        assert!(reported >= least, "it reports {reported} ms after {least} ms");
        assert!(reported < HOUR_MS, "it reports {reported} ms");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn staleness_outlasts_a_wall_clock_that_is_set_back_while_the_follower_is_stopped() {
    let (_cluster, mut follower) = cut_off_follower().await;
    let later = staleness_ms(&follower).await + 3000;
    follower.until_status("time passes", |status| status["staleness_ms"].as_u64() > Some(later)).await;
    follower.stop();
    // An hour passes, and the wall clock is corrected by as much.
    fs::write(follower.folder.join("slept"), "").unwrap();
    fs::remove_file(follower.folder.join("fast")).unwrap();
    spawn(&mut follower);
    let reported = staleness_ms(&follower).await;
    assert!(reported >= HOUR_MS, "the hour for which it was stopped is not counted: {reported} ms");
}

/// The limit: the follower reads the same clocks as one that was not paused.
#[tokio::test(flavor = "multi_thread")]
async fn staleness_leaves_out_a_pause_that_no_clock_shows_and_nothing_more() {
    let (_cluster, follower) = cut_off_follower().await;
    let cut_at = Instant::now();
    follower.signal(nix::sys::signal::Signal::SIGSTOP);
    // This is longer than what is hidden, so that no clock goes back.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    fs::write(follower.folder.join("hidden"), "").unwrap();
    follower.signal(nix::sys::signal::Signal::SIGCONT);
    let least = cut_at.elapsed().as_millis() as u64;
    let reported = staleness_ms(&follower).await;
    assert!(reported + 10_000 >= least, "more than the pause is not counted: {reported} ms of {least}");
    assert!(reported < least, "no clock shows the pause, and yet it reports {reported} ms of {least}");
}

/// The client of the next test. It runs in a process of its own, under the clocks of [`CLOCKS`].
async fn subscribe_and_pause(address: &str) {
    let client = Client::new(quorumline_client::Config::new([address])).unwrap();
    let mut events = client.subscribe(quorumline_client::Start::Now, "").with_progress();
    let mut until_fresh = async || {
        while events.staleness().is_none_or(|staleness| staleness.as_secs() > 60) {
            events.next().await.unwrap();
        }
        fs::write("paused", "").unwrap();
        events.staleness().unwrap().as_millis() as u64
    };
    assert!(until_fresh().await >= HOUR_MS, "the pause is not counted");
    assert!(until_fresh().await < HOUR_MS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_counts_a_step_of_its_own_wall_clock_until_it_has_asked_again() {
    const NAME: &str = "clocks::a_subscription_counts_a_step_of_its_own_wall_clock_until_it_has_asked_again";
    if let Ok(address) = std::env::var("PAUSED_SUBSCRIBER_OF") {
        return tokio::time::timeout(std::time::Duration::from_secs(60), subscribe_and_pause(&address))
            .await
            .unwrap();
    }
    let cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    compile_clocks(&follower.folder);
    let mut client = Command::new(std::env::current_exe().unwrap());
    client.args(["--exact", NAME, "--nocapture"]).current_dir(&follower.folder);
    client
        .env("PAUSED_SUBSCRIBER_OF", &follower.address)
        .env("LD_PRELOAD", follower.folder.join("clocks.so"));
    assert!(succeed(&mut client).contains("1 passed"));
}
