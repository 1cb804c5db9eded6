//! What `lock` inherits from its parent and its machine.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use crate::harness::{BINARY, Cluster, succeed};
use crate::{Holder, lock};

/// Runs `program` as a command that finds the cluster.
fn beside(cluster: &Cluster, program: &[&str]) -> Command {
    let mut command = Command::new(program[0]);
    command.args(&program[1..]).env("QUORUMLINE_ENDPOINTS", cluster.address(0));
    command.env_remove("QUORUMLINE_CREDENTIALS").current_dir(cluster.dir());
    command
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_dies_of_a_real_time_signal_frees_its_lock() {
    let cluster = &Cluster::start(1).await;
    let mut holder = Holder::start(&mut lock(cluster, &[], "echo; kill -40 $$"));
    assert_eq!(holder.end().await.0, Some(128 + 40));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exit_code_is_passed_on_though_sigchld_is_ignored() {
    let cluster = &Cluster::start(1).await;
    for code in [0, 42] {
        let script = format!("trap '' CHLD; exec \"$0\" lock job -- sh -c 'exit {code}'");
        assert_eq!(beside(cluster, &["bash", "-c", &script, BINARY]).status().unwrap().code(), Some(code));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_descendant_is_killed_though_proc_hides_it() {
    let cluster = &Cluster::start(1).await;
    let hiding = |script: &str| {
        let unshare = "unshare --map-user=1 --map-group=1 --keep-caps --mount --pid --fork sh -ec";
        let setup = "mount -t proc -o hidepid=ptraceable proc /proc
            exec setpriv --inh-caps=-all --ambient-caps=-all sh -ec \"$1\" \"$0\"";
        beside(cluster, &Vec::from_iter(unshare.split(' ').chain([setup, BINARY, script])))
    };
    if !hiding("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("this machine allows no namespaces");
    }
    // Nobody may trace a program that cannot be read, so this `/proc` leaves it out.
    let hidden = cluster.dir().join("sleep");
    succeed(Command::new("cp").arg("/bin/sleep").arg(&hidden));
    fs::set_permissions(hidden, fs::Permissions::from_mode(0o100)).unwrap();
    let script = r#"
        id=$("$0" lock job -- sh -c './sleep 300 >/dev/null 2>&1 & echo $!; while cat /proc/$!/stat; do :; done >/dev/null 2>&1')
        if kill -0 $id 2>/dev/null; then echo alive; else echo dead; fi"#;
    assert_eq!(succeed(&mut hiding(script)), "dead\n");
}

/// Stands in for a suspension, in which the boot clock advances and the monotonic clock does not. Once the file `jump`
/// exists, the first is a day ahead. Once the file `still` exists, the second stands still.
const CLOCKS: &str = r#"
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        static struct timespec still;
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_BOOTTIME && access("jump", F_OK) == 0) time->tv_sec += 86400;
        if (clock == CLOCK_MONOTONIC && access("still", F_OK) == 0) *time = still.tv_sec ? still : (still = *time);
        return result;
    }"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_counts_the_time_for_which_its_machine_was_suspended() {
    let cluster = &Cluster::start(1).await;
    fs::write(cluster.dir().join("clocks.c"), CLOCKS).unwrap();
    succeed(&mut beside(cluster, &["cc", "-shared", "-fPIC", "-o", "clocks.so", "clocks.c"]));
    let work = "echo; exec sleep 300";
    for (arguments, file) in [
        (&[BINARY, "lease", "acquire", "a", "--keep", "--ttl", "1h"][..], "jump"),
        (&[BINARY, "lock", "b", "--ttl", "1h", "--", "sh", "-c", work], "jump"),
        // No timer of either guard fires now, so only the watchdog's alarm is left.
        (&[BINARY, "lock", "c", "--ttl", "5s", "--", "sh", "-c", work], "still"),
    ] {
        let mut holder =
            Holder::start(beside(cluster, arguments).env("LD_PRELOAD", cluster.dir().join("clocks.so")));
        fs::write(cluster.dir().join(file), "").unwrap();
        assert_eq!(holder.end().await.0, Some(9), "{arguments:?}");
        fs::remove_file(cluster.dir().join(file)).unwrap();
    }
}
