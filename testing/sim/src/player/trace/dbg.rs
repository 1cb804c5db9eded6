use crate::player::Played;
use crate::player::env::traffic;
pub fn dbg(p: &Played) {
    let Ok(want) = std::env::var("DBG") else { return };
    let names = p.history.sites();
    for (site, name) in names.iter().enumerate() {
        let rs = || p.history.reads.iter().filter(move |r| r.call.site == site && r.session.is_some());
        let mut w: Vec<_> = rs().map(|r| (r.call.done - r.call.due) / 1000).collect();
        w.sort();
        let mut a: Vec<_> = p.journeys.iter().filter(|j| j.site == site).map(|j| (j.wait() / 1000).min(99999)).collect();
        a.sort();
        println!("SUM {name} reads {} unanswered {} p90 {:?} max {:?} lastcopy {:?} appends p50 {:?} p90 {:?} max {:?} late {}", w.len(), rs().filter(|r| r.answer.is_none()).count(), w.get(w.len()*9/10), w.last(), p.samples.seconds.iter().rposition(|s| s.copying[site]), a.get(a.len()/2), a.get(a.len()*9/10), a.last(), a.iter().filter(|w| **w > 10000).count());
        if !want.split(',').any(|w| w == name) { continue }
        for s in 0..p.samples.seconds.len() - 1 {
            let sum = |k, f: fn(quorumline_network::Count) -> u64| (0..names.len()).filter(|f| *f != site).map(|from| p.samples.interval(s, (from, site)).unwrap().count(k, f)).sum::<u64>();
            let m = |k| sum(Some(k), |c| c.bytes) as f64 / 125e3;
            let r: Vec<_> = rs().filter(|r| r.call.due / 1_000_000 == s as i64).collect();
            let sec = &p.samples.seconds[s + 1];
            println!("IN {name} {s:3} repl {:5.1} calls {:4.1} stale {:5.1} subs {:5.1} drop {:4} q {:3} copy {} ns {} away {} | reads {} un {} max {}", m(traffic::REPLICAS), m(traffic::CALLS), m(traffic::STALE_READS), m(traffic::SUBSCRIBERS), sum(None, |c| c.queue_full), sec.links.iter().map(|l| l[site].queue_max.as_millis()).max().unwrap(), sec.copying[site] as u8, sec.not_serving[site] as u8, sec.subscribers_away.iter().any(|a| a.0 == site) as u8, r.len(), r.iter().filter(|r| r.answer.is_none()).count(), r.iter().map(|r| (r.call.done - r.call.due) / 1000).max().unwrap_or(0));
        }
    }
    if want.contains("ledger") { println!("{}", super::ledger(p)); }
    for l in want.split(',').filter_map(|w| w.split_once(':')) {
        let i = |n| names.iter().position(|x| x == n).unwrap();
        println!("{}", super::link(p, (i(l.0), i(l.1))));
    }
}
