use std::path::Path;
use std::process::ExitCode;

use super::*;
use crate::history::example::{self, MS};
use crate::history::{Append, Condition, Crash, End, Event, Fault, Outcome, ProcessorTime, Run, ThreadTime};
use crate::scenario::{CompetingFlow, Effect, Strike};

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
    let appends = "sent acknowledged unanswered refused without_majority p50_ms p99_ms p999_ms max_ms p99_stretch \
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
    let summary = run_in(folder.path(), System::Quorumline, Some(crash)).summary();
    assert!(
        summary.ends_with("BROKEN: NoCrash [NoCrash, first of 1: iad stopped at 0 s: <script>]"),
        "{summary}"
    );
    let page = std::fs::read_to_string(folder.path().join(HTML_FILE)).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("NaN"));
    let check = Command::Check { file: folder.path().join(HISTORY_FILE), out: None };
    assert_eq!(check.run().unwrap(), ExitCode::FAILURE);
}

#[test]
fn a_report_counts_refusals_and_says_how_many_appends_were_shed() {
    let mut history = example::history(example::events(500, 20 * MS, 20));
    history.run.scenario.network.link_mbit_s = Some(1.0);
    let mut refused =
        history.appends.iter().find(|append| !append.copy && append.call.due > 0).unwrap().clone();
    (refused.outcome, refused.entries[0].bytes) = (Outcome::Refused("busy".into()), 1 << 20);
    history.appends.extend((0..3).map(|number| Append { request: 1000 + number, ..refused.clone() }));
    // As many again are answered, so that the links are well used.
    let condition = Some(Condition { key: 1_000_000, position: 1 });
    let answered = Append { condition, outcome: Outcome::Mismatch(0), ..refused };
    history.appends.extend((0..3).map(|number| Append { request: 2000 + number, ..answered.clone() }));
    let summary = Report::of(&history).summary();
    assert!(
        summary.ends_with("(3 refused); every promise kept; appends shed under overload: 3"),
        "{summary}"
    );
}

#[test]
fn a_summary_counts_the_appends_that_were_due_without_a_majority() {
    let mut history = example::history(example::events(500, 20 * MS, 20));
    let strike = Strike { effect: Effect::Pause, sites: vec![0, 1, 2, 3], links: Vec::new() };
    history.faults.push(Fault { from: 4000 * MS, to: 6000 * MS, strike });
    let append = history.appends.iter_mut().find(|it| !it.copy && it.call.due > 5000 * MS).unwrap();
    append.outcome = Outcome::Unknown("gave up".into());
    let report = Report::of(&history);
    let (summary, due) = (report.summary(), report.measures.appends.waits.without_majority);
    assert!(summary.contains(&format!("and 1 of {due} more that were due without a majority")), "{summary}");
}

#[test]
fn a_report_says_what_a_competing_flow_got() {
    let mut history = example::empty();
    history.run.scenario.network.competing_flows =
        vec![CompetingFlow { from: "iad".into(), to: "lhr".into() }];
    history.end = Some(End { competing_flow_bytes: vec![75_000_000], ..End::default() });
    let report = Report::of(&history);
    assert_eq!(report.measures.competing_flows[0].mbit_s.0, 10.0);
    assert!(html::page(&report).contains("competing TCP flows"));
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

#[test]
fn the_main_figures_share_the_processor_time_among_replicas_and_appends() {
    let mut history = example::history(example::events(500, 20 * MS, 20));
    let threads = |name: &str, cpu_s| (name.to_owned(), ThreadTime { cpu_s, runs: 1, count: 1 });
    let (sites, duration_s) = (history.sites().len(), history.run.scenario.duration_s);
    let all_s = sites as f64 * duration_s;
    history.end.as_mut().unwrap().processor_time = Some(ProcessorTime {
        replicas_s: vec![duration_s; sites],
        replica_threads: [threads("wal", all_s / 4.0), threads("apply", all_s / 2.0)].into(),
        lab_s: 2.0 * duration_s,
        lab_threads: (0..1000).map(|n| threads(&format!("{n} of fifteen"), duration_s / 50.0)).collect(),
        withheld_s: 12.5,
    });
    let report = Report::of(&history);
    let us = duration_s * 1e6 / report.measures.appends.waits.acknowledged as f64;
    let figures = report.figures();
    for line in [
        "a replica   1.00 cores (the busiest 1.00)".into(),
        format!("{us:.1} µs an append: apply {:.1}, ", us / 2.0),
        format!("short-lived {:.1}", us / 4.0),
        "the lab     2.00 cores".into(),
        "of fifteen 2% busy".into(),
        "withheld 12.5 core-seconds".into(),
    ] {
        assert!(figures.contains(&line), "{line}\n{figures}");
    }
    assert!(figures.len() < 2000 && figures.ends_with(&report.summary()), "{figures}");
}
