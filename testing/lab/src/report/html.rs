//! `report.html`: one page, with no scripts and nothing to fetch.

use super::Report;
use super::escape::escape;
use super::plot::{Plot, Scale, Series};
use super::table::{self, count};
use crate::measure::Wires;

const STYLE: &str = include_str!("page.css");
const SLOWEST_SECONDS: usize = 8;

pub fn page(report: &Report) -> String {
    let title = escape(&format!("{} on {}", report.system, report.scenario));
    let waits = &report.measures.appends.waits;
    let mut about = format!("{} appends in {} s", count(waits.sent), report.duration_s);
    if waits.without_majority > 0 {
        about += &format!(", and {} more without a majority", count(waits.without_majority));
    }
    let class = if report.violations.is_empty() { "good" } else { "bad" };
    let slowest = table::slowest(&report.measures.slowest.by_wait, SLOWEST_SECONDS);
    let mut body = vec![
        format!(
            "<header><h1>{title}</h1><span class=\"verdict {class}\">{}</span></header>",
            report.verdict()
        ),
        format!("<p class=\"quiet\">{about} · {}</p>", escape(&report.system_detail)),
        list("violations", &report.violations),
        headline(report),
        plots(report),
        section("By site", table::sites(report).html()),
        section("Promises", table::promises(report).html()),
        section("Where the slowest 1% were due", slowest.html()),
    ];
    if !report.measures.catch_up.is_empty() {
        body.push(section("Coming back", table::catch_ups(report).html()));
    }
    if !report.measures.competing_flows.is_empty() {
        body.push(section("What the competing TCP flows got", table::competing_flows(report).html()));
    }
    if let Some(followers) = &report.measures.followers {
        body.push(section("From append to visible at followers", table::followers(followers).html()));
    }
    if let Some(figures) = &report.measures.wires {
        body.push(section("What the mean site's wire carried", wires(figures)));
    }
    body.extend([
        section("Readers, replicas and the lab", surroundings(report)),
        format!("<details><summary>Phase by phase</summary>{}</details>", table::phases(report).html()),
        include_str!("glossary.html").to_owned(),
        list("quiet", &report.notes),
    ]);
    format!(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width\">\n\
         <title>{title}</title>\n<style>\n{STYLE}</style>\n<main>\n{}\n</main></html>\n",
        body.join("\n")
    )
}

fn section(heading: &str, content: String) -> String {
    format!("<h2>{heading}</h2>\n{content}")
}

fn list(class: &str, items: &[String]) -> String {
    let items: String = items.iter().map(|item| format!("<li>{}</li>", escape(item))).collect();
    if items.is_empty() { items } else { format!("<ul class=\"{class}\">{items}</ul>") }
}

fn tiles(tiles: &[(&str, String, &str)]) -> String {
    let tile = |(name, value, unit): &(&str, String, &str)| {
        format!("<div><b>{value}<small> {unit}</small></b>{name}</div>")
    };
    format!("<div class=\"tiles\">{}</div>", tiles.iter().map(tile).collect::<String>())
}

fn headline(report: &Report) -> String {
    let appends = &report.measures.appends;
    tiles(&[
        ("p50 wait", appends.waits.p50_ms.to_string(), "ms"),
        ("p99 wait", appends.waits.p99_ms.to_string(), "ms"),
        ("p99 stretch", format!("{:.2}", appends.waits.p99_stretch), "× floor"),
        ("longest wait", appends.waits.max_ms.to_string(), "ms"),
        ("longest gap", appends.longest_gap_ms.to_string(), "ms"),
        ("unanswered", count(appends.waits.unanswered), ""),
    ])
}

fn wires(wires: &Wires) -> String {
    tiles(&[
        ("first copies", format!("{:.1}", wires.first_copies_mbit_s), "Mbit/s"),
        ("second copies", format!("{:.1}", wires.second_copies_mbit_s), "Mbit/s"),
        ("overhead", format!("{:.1}", wires.overhead_mbit_s), "Mbit/s"),
        ("other traffic", format!("{:.1}", wires.other_mbit_s), "Mbit/s"),
        ("dropped", format!("{:.1}", wires.dropped_mbit_s), "Mbit/s"),
        ("idle", wires.idle_percent.to_string(), "%"),
    ])
}

fn surroundings(Report { measures, .. }: &Report) -> String {
    tiles(&[
        ("linearizable, p99", measures.linearizable_reads.p99_ms.to_string(), "ms"),
        ("subscribers, p99", measures.subscribers.p99_ms.to_string(), "ms"),
        ("peak memory", measures.replicas.peak_rss_mib.to_string(), "MiB"),
        ("peak disk", measures.replicas.peak_disk_mib.to_string(), "MiB"),
        ("CPU, all replicas", measures.replicas.cpu_s.to_string(), "s"),
        ("peer traffic", format!("{:.1}", measures.replicas.peer_bytes_per_payload_byte), "× payload"),
        ("lab's lateness, p99", format!("{:.1}", measures.lab.p99_lateness_ms), "ms"),
    ])
}

fn plots(report: &Report) -> String {
    let plot = |title: &str, height, scale, series| {
        let faults = report.measures.faults.iter().map(|fault| (fault, fault.description.clone())).collect();
        Plot { title: title.into(), span: 0.0..report.duration_s, height, scale, faults, series }.svg()
    };
    let waits = vec![
        Series::floor(report),
        Series::waits("p50", "#74b0ea", report, |window| window.p50_ms),
        Series::waits("p99", "#1565c0", report, |window| window.p99_ms),
    ];
    let rates = vec![
        Series::new("due", "#8a94a0", report, |window| window.due_per_s).filled(),
        Series::new("answered", "#2b8a3e", report, |window| window.answered_per_s),
    ];
    plot("Wait for an append, by when it was due", 400.0, Scale::Waits, waits)
        + &plot("Appends a second", 220.0, Scale::Rates, rates)
}
