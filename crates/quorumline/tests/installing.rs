//! What `docs/install.md` says: each package installs outside the checkout, and then appends.
//!
//! The Debian package here holds the tests' own binary, since a release build takes minutes.
//!
//! These were checked once, outside the tests:
//!
//! - The static binary serves in a root with no libraries, and follows changes in DNS. `cargo install --git` works.
//! - The Debian package installs, appends, and survives a kill, an upgrade, a reboot and a purge, on Debian 12 under systemd.
//! - The container file's steps work on Debian's BusyBox, and `docker compose config` accepts the Compose file.
//! - Kubernetes 1.34's API server and controllers accept the manifests under the `restricted` policy.
//! - The replicas of Compose and Kubernetes run in Linux namespaces with the same user, volumes and read-only root.

mod harness;

use std::fs;
use std::path::Path;
use std::process::Command;

use harness::{BINARY, Cluster, fresh_address, refuse, succeed, variables};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A script that runs in `folder`. It finds the checkout in `$ROOT`, and the cluster and the binary as a user would.
fn script(cluster: &Cluster, folder: &Path, text: &str) -> Command {
    let path =
        format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", text]).current_dir(folder);
    bash.envs(variables(&cluster.command([]))).env("ROOT", ROOT).env("PATH", path);
    bash
}

/// Makes a repository of the clients as they are now, and has git take its URL to mean that.
const REPOSITORY: &str = r#"
    git init --quiet repository; cp -r "$ROOT"/{clients,.gitignore} repository; git -C repository add .
    GIT_AUTHOR_DATE='1700000000 +0000' GIT_COMMITTER_DATE='1700000000 +0000' \
        git -C repository -c user.name=test -c user.email= commit --quiet --no-gpg-sign --no-verify --message clients
    commit=$(git -C repository rev-parse HEAD)
    export GIT_CONFIG_COUNT=1 GIT_ALLOW_PROTOCOL=file:https GIT_CONFIG_KEY_0="url.file://$PWD/.insteadOf" GIT_CONFIG_VALUE_0=https://git.example/
    ln -s repository quorumline.git
"#;

#[tokio::test]
async fn the_debian_package_has_a_binary_that_serves_as_its_unit_says() {
    let (mut cluster, outside) = (Cluster::found(1, &["init"]), tempfile::tempdir().unwrap());
    let unpack = r#"package=$("$ROOT"/deploy/debian/build "$(type -P quorumline)" .)
        dpkg-deb --raw-extract "$package" root
        for script in root/DEBIAN/p*; do sh -n "$script"; done
        dpkg-deb --field "$package" Version"#;
    assert_eq!(succeed(&mut script(&cluster, outside.path(), unpack)).trim(), env!("CARGO_PKG_VERSION"));

    let unit =
        fs::read_to_string(outside.path().join("root/usr/lib/systemd/system/quorumline.service")).unwrap();
    let start = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    let start = start.replace("/var/lib/quorumline", &format!("'{}'", cluster.folder(0).display()));
    cluster.spawn_as(0, script(&cluster, outside.path(), &format!("exec root{start}")));
    cluster.until_ready(0).await;
    assert_eq!(succeed(&mut script(&cluster, outside.path(), "root/usr/bin/quorumline append value")), "1\n");
}

/// It borrows the tests' Python for the dependencies, so it needs no registry.
#[tokio::test]
async fn the_python_client_installs_from_a_wheel_and_from_a_git_url() {
    let (cluster, outside) = (Cluster::start_secure(1).await, tempfile::tempdir().unwrap());
    let steps = r#"python="$ROOT/target/python/bin/python"; offline='--quiet --no-index --no-deps --no-build-isolation'
        "$python" -m pip wheel $offline "$ROOT/clients/python"
        for source in quorumline-*.whl 'git+https://git.example/quorumline.git#subdirectory=clients/python'; do
            rm -rf installed; "$python" -m pip install $offline --target installed "$source"
            test -e installed/quorumline/py.typed
            PYTHONPATH=installed "$python" -c 'if True:
                from quorumline import blocking
                assert "/installed/" in blocking.__file__
                with blocking.Client.from_env(patience=120) as client:
                    print(client.put("key", b"value"))'
        done"#;
    assert_eq!(succeed(&mut script(&cluster, outside.path(), &[REPOSITORY, steps].concat())), "1\n2\n");
}

#[tokio::test]
async fn the_go_client_installs_from_a_git_url() {
    const PROGRAM: &str = r#"package main
        import ("context"; "fmt"; "quorumline.example/quorumline")
        func must[T any](value T, err error) T { if err != nil { panic(err) }; return value }
        func main() {
            client := must(quorumline.New(must(quorumline.ConfigFromEnv())))
            fmt.Println(must(client.Put(context.Background(), "key", []byte("value"))))
        }"#;
    let (cluster, outside) = (Cluster::start_secure(1).await, tempfile::tempdir().unwrap());
    fs::write(outside.path().join("main.go"), PROGRAM).unwrap();
    // With the client's checksums, Go needs nothing but the modules that it has fetched for the client's own tests.
    let steps = r#"mkdir app; mv main.go app; cd app; go mod init app; cp "$ROOT/clients/go/go.sum" .
        export GOPRIVATE=git.example
        go mod edit -replace "quorumline.example/quorumline=git.example/quorumline.git/clients/go@$commit"
        go run -mod=mod ."#;
    assert_eq!(succeed(&mut script(&cluster, outside.path(), &[REPOSITORY, steps].concat())), "1\n");
}

#[tokio::test]
async fn the_compose_file_founds_one_cluster_and_never_gives_a_member_its_first_folder_again() {
    let mut cluster = Cluster::found(1, &["init"]);
    let (address, folder) = (fresh_address(), cluster.dir().to_owned());
    let found = format!(
        r#"mkdir -p cluster volumes/a; "$ROOT"/deploy/compose/found cluster volumes "$(id -u)" a={address},{address}"#
    );
    let append = format!("quorumline append value -e {address} --credentials cluster/founded/root");
    for (starts, position) in [(1, "1\n"), (2, "2\n")] {
        succeed(&mut script(&cluster, &folder, &found));
        cluster.spawn_as(
            0,
            script(&cluster, &folder, "exec quorumline serve --config volumes/a/member/config.toml"),
        );
        harness::eventually("it listens", async || {
            cluster.log(0).matches(" started ").nth(starts - 1).map(drop)
        })
        .await;
        assert_eq!(succeed(&mut script(&cluster, &folder, &append)), position);
        cluster.kill(&[0]);
    }
    let lose_each_volume = format!(
        "mv cluster kept; {found}; test ! -e cluster/founded
        mv -T kept cluster; rm -r volumes/a; {found}; test ! -e volumes/a/member"
    );
    succeed(&mut script(&cluster, &folder, &lose_each_volume));
}

#[tokio::test]
async fn a_folder_is_moved_to_its_pod_whole_and_only_once() {
    // This `kubectl` runs a pod's commands in the folder `volume`, and passes on `$BYTES` of their input.
    const DELIVER: &str = r#"mkdir -p volume
        kubectl() { [ "$3" = wait ] || head -c "$BYTES" | (cd volume; "${@:9}"); }; export -f kubectl
        "$ROOT"/deploy/kubernetes/deliver outbox/r0"#;
    let mut cluster = Cluster::found(1, &["init"]);
    // Otherwise the pod would listen on every address.
    ["peer", "client"].iter().for_each(|port| cluster.configure(0, "listen", port, cluster.address(0)));
    let deliver = |bytes| {
        cluster.shell("rm -rf outbox; mkdir outbox; cp -r r0 outbox");
        let mut command = script(&cluster, cluster.dir(), DELIVER);
        command.env("BYTES", bytes);
        command
    };
    refuse(&mut deliver("512"), "");
    cluster.shell("test -e outbox/r0; test ! -e volume/member");
    succeed(&mut deliver("1G"));
    cluster.shell("test ! -e outbox/r0");
    refuse(&mut deliver("1G"), "is not waiting for a folder");

    cluster.spawn_as(
        0,
        script(&cluster, cluster.dir(), "exec quorumline serve --config volume/member/config.toml"),
    );
    cluster.until_ready(0).await;
    assert_eq!(cluster.shell("quorumline append value"), "1\n");
}

/// The command of a unit or a manifest in `deploy/edge`, and its configuration.
fn edge_files(role: &str, is_manifest: bool) -> (String, String) {
    let read = |name: String| fs::read_to_string(format!("{ROOT}/deploy/edge/{name}")).unwrap();
    if !is_manifest {
        let unit = read(format!("quorumline-{role}.service"));
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/quorumline "));
        // With the optional settings too, except the example's cluster.
        let setting = |line: &str| {
            line.strip_prefix("# ")
                .filter(|it| it.contains(" = ") && !it.starts_with("cluster_id"))
                .unwrap_or(line)
                .to_owned()
        };
        return (
            command.unwrap().into(),
            Vec::from_iter(read(format!("{role}.toml")).lines().map(setting)).join("\n"),
        );
    }
    let manifest = read(format!("{role}.yaml"));
    let between = |start: &str, end: &str| manifest.split_once(start).unwrap().1.split_once(end).unwrap().0;
    (between("args: [", "]").replace(',', ""), between(".toml: |", "---").into())
}

#[tokio::test]
async fn followers_and_proxies_serve_as_their_units_and_manifests_say() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline put routes/a pool && quorumline rights set edge --read .rights/ --read routes/ --read flags/");
    for (role, is_manifest) in [("follower", false), ("follower", true), ("proxy", false), ("proxy", true)] {
        let (folder, address) = (tempfile::tempdir().unwrap(), fresh_address());
        let (host, here) = (address.split_once(':').unwrap().0, folder.path().display());
        cluster.shell(&format!("quorumline certify edge --host {host} --cluster . --out {here}/{role}"));
        let (command, text) = edge_files(role, is_manifest);
        let text = text.replace("\"/credentials", &format!("\"{role}")).replace("\"/var/lib/", "\"");
        let mut config: toml::Table = text.parse().unwrap();
        config["listen"] = address.clone().into();
        config["sources"] = cluster.addresses().into();
        let (file, command) = (
            folder.path().join(format!("{role}.toml")),
            command.replace("/etc/quorumline", &here.to_string()),
        );
        let start = || {
            let mut start = harness::quorumline(command.split(' '));
            start.env(harness::ANCHOR_DIR, folder.path().join("anchors"));
            start
        };
        fs::write(&file, format!("prefix = 'routes/'\n{config}")).unwrap();
        refuse(&mut start(), "unknown field `prefix`");
        fs::write(&file, config.to_string()).unwrap();
        refuse(start().arg("--open"), "cannot be used with");
        let _node = tokio::process::Command::from(start()).kill_on_drop(true).spawn().unwrap();
        harness::eventually("it serves", async || {
            (cluster.command(["get", "routes/a", "-e", &address]).output().unwrap().stdout == b"pool")
                .then_some(())
        })
        .await;
    }
}
