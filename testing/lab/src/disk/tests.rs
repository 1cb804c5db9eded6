//! Every test goes through the kernel, as a replica would.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Instant;

use super::*;

struct Mounted {
    disk: Disk,
    folder: tempfile::TempDir,
}

impl Mounted {
    fn new() -> Mounted {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::mount(&folder.path().join("backing"), &folder.path().join("disk")).unwrap();
        Mounted { disk, folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("disk").join(name)
    }

    fn open(&self, name: &str) -> File {
        File::options().write(true).create(true).truncate(false).open(self.path(name)).unwrap()
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    fn sync(&self, name: &str) {
        File::open(self.path(name)).unwrap().sync_all().unwrap();
    }

    fn write_durably(&self, name: &str, bytes: &[u8]) {
        fs::write(self.path(name), bytes).unwrap();
        self.sync(name);
        self.sync("");
    }

    fn launch_sync(&self, name: &str) -> Child {
        let path = self.path(name);
        self.disk.launch(move || Command::new("sync").arg("--data").arg(path).spawn()).unwrap()
    }

    fn names(&self) -> Vec<String> {
        fs::read_dir(self.path(""))
            .unwrap()
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect()
    }
}

#[test]
fn a_power_loss_keeps_what_was_synced_and_drops_or_tears_the_rest() {
    let mounted = Mounted::new();
    let mut fates = BTreeSet::new();
    for seed in 0..60 {
        mounted.write_durably("log", &[1; 3000]);
        for offset in [3000, 8000, 13000] {
            mounted.open("log").write_all_at(&[2; 5000], offset).unwrap();
        }
        assert_eq!(mounted.read("log").len(), 18000, "and now the kernel has cached it");
        mounted.disk.power_loss(seed).unwrap();
        let bytes = mounted.read("log");
        let (synced, tail) = bytes.split_at(3000);
        assert_eq!(synced, [1; 3000]);
        fates.insert(match tail {
            [] => "dropped",
            tail if tail.contains(&0) => "holed",
            _ => "torn",
        });
        mounted.disk.power_loss(seed + 1).unwrap();
        assert_eq!(mounted.read("log"), bytes, "what survived is durable");
    }
    assert_eq!(fates, BTreeSet::from(["dropped", "holed", "torn"]));
}

#[test]
fn a_power_loss_brings_back_what_was_overwritten_or_cut_off() {
    let mounted = Mounted::new();
    let mut restored = 0;
    for seed in 0..30 {
        mounted.write_durably("state", &[1; 8192]);
        mounted.open("state").write_all_at(&[2; 2048], 1024).unwrap();
        mounted.open("state").set_len(4096).unwrap();
        mounted.disk.power_loss(seed).unwrap();
        let bytes = mounted.read("state");
        assert!(bytes.chunks(512).all(|sector| sector == [1; 512] || sector == [2; 512]));
        restored += usize::from(bytes == [1; 8192]);
    }
    assert!((1..30).contains(&restored));
}

#[test]
fn a_name_is_durable_only_once_its_folder_is_synced() {
    let mounted = Mounted::new();
    let mut outcomes = BTreeSet::new();
    for seed in 0..40 {
        mounted.write_durably("current", b"old");
        fs::write(mounted.path("next"), b"new").unwrap();
        mounted.sync("next");
        fs::rename(mounted.path("next"), mounted.path("current")).unwrap();
        mounted.disk.power_loss(seed).unwrap();
        outcomes.insert((mounted.names().len(), mounted.read("current")));

        fs::write(mounted.path("next"), b"new").unwrap();
        mounted.sync("next");
        fs::rename(mounted.path("next"), mounted.path("current")).unwrap();
        mounted.sync("");
        mounted.disk.power_loss(seed).unwrap();
        assert_eq!((mounted.names().len(), mounted.read("current")), (1, b"new".to_vec()));
    }
    assert_eq!(outcomes, BTreeSet::from([(1, b"old".to_vec()), (2, b"old".to_vec()), (1, b"new".to_vec())]));
}

#[test]
fn a_launched_process_waits_out_a_slow_sync() {
    let mounted = Mounted::new();
    mounted.write_durably("log", b"");
    fs::write(mounted.path("log"), b"entry").unwrap();
    mounted.disk.set_sync_delay(Duration::from_millis(200));
    let began = Instant::now();
    assert!(mounted.launch_sync("log").wait().unwrap().success());
    assert!(began.elapsed() >= Duration::from_millis(200));
    mounted.disk.power_loss(0).unwrap();
    assert_eq!(mounted.read("log"), b"entry");
}

#[test]
fn a_slow_sync_holds_up_no_write_and_dies_with_its_process() {
    let mounted = Mounted::new();
    mounted.write_durably("log", b"");
    mounted.disk.set_sync_delay(Duration::from_secs(3600));
    let mut sync = mounted.launch_sync("log");
    for offset in 0..200 {
        mounted.open("log").write_all_at(b"x", offset).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    assert!(sync.try_wait().unwrap().is_none());
    sync.kill().unwrap();
    sync.wait().unwrap();
    assert!(mounted.disk.corrupt(0).unwrap().is_empty(), "nothing was synced");
}

#[test]
fn overlapping_snapshots_each_bring_back_their_own_instant() {
    let mounted = Mounted::new();
    fs::write(mounted.path("kept"), [1; 10000]).unwrap();
    fs::write(mounted.path("removed"), b"gone").unwrap();
    let early = mounted.disk.snapshot().unwrap();
    fs::write(mounted.path("kept"), [2; 20000]).unwrap();
    fs::remove_file(mounted.path("removed")).unwrap();
    fs::create_dir(mounted.path("new")).unwrap();
    let late = mounted.disk.snapshot().unwrap();
    assert_eq!(mounted.read("kept"), [2; 20000]);

    mounted.disk.roll_back(early).unwrap();
    assert_eq!(mounted.names(), ["kept", "removed"]);
    assert_eq!((mounted.read("kept"), mounted.read("removed")), (vec![1; 10000], b"gone".to_vec()));
    mounted.disk.roll_back(late).unwrap();
    assert_eq!(mounted.names(), ["kept", "new"]);
    assert_eq!(mounted.read("kept"), [2; 20000]);
    assert_eq!(mounted.disk.used_bytes(), 20000);
}

#[test]
fn corruption_strikes_only_synced_data() {
    let mounted = Mounted::new();
    fs::write(mounted.path("log"), [1; 4096]).unwrap();
    assert!(mounted.disk.corrupt(0).unwrap().is_empty());
    mounted.open("log").set_len(1 << 16).unwrap();
    mounted.sync("log");
    mounted.open("log").write_all_at(&[2; 4096], 4096).unwrap();
    let before = mounted.read("log");
    mounted.disk.corrupt(0).unwrap();
    let after = mounted.read("log");
    let flipped: Vec<usize> = (0..before.len()).filter(|&at| before[at] != after[at]).collect();
    assert_eq!(flipped.len(), FLIPS);
    assert!(flipped.iter().all(|&at| at < 4096));
}

#[test]
fn a_large_folder_can_be_emptied_and_no_mount_is_left() {
    let mounted = Mounted::new();
    fs::create_dir_all(mounted.path("data/wal")).unwrap();
    (0..400).for_each(|number| fs::write(mounted.path(&format!("data/wal/{number:0100}")), b"x").unwrap());
    fs::remove_dir_all(mounted.path("data")).unwrap();
    assert!(mounted.names().is_empty());

    let Mounted { disk, folder } = mounted;
    let is_mounted = || fs::read_to_string("/proc/mounts").unwrap().contains(folder.path().to_str().unwrap());
    assert!(is_mounted());
    drop(disk);
    assert!(!is_mounted());
}
