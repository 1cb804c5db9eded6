use std::process::ExitCode;

use super::*;
use crate::history::example::{self, MS};
use crate::history::{Crash, Event, Run};

fn run_in(folder: &Path, system: System, more: Option<Event>) -> Report {
    example::write(
        folder,
        Run { system, ..example::run() },
        example::events(500, 20 * MS, 20).into_iter().chain(more),
    );
    conclude(folder).unwrap()
}

#[test]
fn a_report_has_every_documented_field() {
    let folder = tempfile::tempdir().unwrap();
    assert!(run_in(folder.path(), System::Quorumline, None).summary().ends_with("every promise kept"));
    let json: serde_json::Value =
        serde_json::from_slice(&std::fs::read(folder.path().join(JSON_FILE)).unwrap()).unwrap();
    let appends = "sent acknowledged unanswered without_majority p50_ms p99_ms p999_ms max_ms p99_stretch \
                   max_stretch longest_gap_ms";
    for (parent, fields) in [
        ("", "scenario system violations catch_up"),
        ("/appends", appends),
        ("/by_site/iad", appends),
        ("/by_phase/0", appends),
        ("/by_phase/0", "from_s to_s faults"),
        ("/linearizable_reads", "p50_ms p99_ms p99_stretch"),
        ("/subscribers", "p99_ms"),
        ("/replicas", "peak_rss_mib peak_disk_mib cpu_s peer_bytes_per_payload_byte"),
        ("/lab", "p99_lateness_ms"),
    ] {
        for field in fields.split(' ') {
            assert!(json.pointer(&format!("{parent}/{field}")).is_some(), "{parent}/{field}");
        }
    }
}

#[test]
fn a_broken_promise_fails_the_check_and_is_shown_escaped() {
    let folder = tempfile::tempdir().unwrap();
    let crash = Event::Crash(Crash { site: 0, at: 0, detail: "<script>".into() });
    assert!(run_in(folder.path(), System::Quorumline, Some(crash)).summary().ends_with("BROKEN: NoCrash"));
    let page = std::fs::read_to_string(folder.path().join(HTML_FILE)).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("NaN"));
    let check = Command::Check { file: folder.path().join(HISTORY_FILE), out: None };
    assert_eq!(check.run().unwrap(), ExitCode::FAILURE);
}

#[test]
fn a_history_that_was_cut_short_or_has_another_version_gets_no_verdict() {
    let folder = tempfile::tempdir().unwrap();
    for (version, complaint) in [(crate::history::VERSION, "cut short"), (99, "version 99")] {
        example::write(folder.path(), Run { version, ..example::run() }, []);
        assert!(format!("{:#}", conclude(folder.path()).unwrap_err()).contains(complaint));
    }
}

#[test]
fn a_run_without_any_request_still_gets_a_page() {
    assert!(!html::page(&Report::of(&example::empty())).contains("NaN"));
}

#[test]
fn two_systems_share_a_table_and_a_plot() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run_in(ours.path(), System::Quorumline, None);
    run_in(theirs.path(), System::Etcd, None);
    let runs = compare::read(&[ours.path().into(), theirs.path().into()]).unwrap();
    let heading = compare::table(&runs).markdown().lines().next().unwrap().replace(' ', "");
    assert_eq!(heading, "||quorumline|etcd|");
    let plot = compare::plot(&runs, 2.0..8.0).unwrap();
    assert!(plot.contains(">etcd</text>") && !plot.contains("NaN"));
}
