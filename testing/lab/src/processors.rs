//! Reads from `/proc` how much processor time each thread has used, and how much the machine's host has withheld.

use std::collections::BTreeMap;
use std::fs;

use crate::history::{ThreadTime, ThreadTimes};

/// `/proc` counts in hundredths of a second on every machine.
const TICKS_A_SECOND: f64 = 100.0;

/// The user and system time of a process, including its threads that have ended.
pub fn process_s(process: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    // They are the 12th and 13th fields after the name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_A_SECOND)
}

/// The latest reading of each thread that was ever read, so that the sums never fall when a thread ends.
#[derive(Default)]
pub struct Threads(BTreeMap<(u32, u32), (String, ThreadTime)>);

impl Threads {
    pub fn read(&mut self, process: u32) {
        for folder in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
            let read = |name| fs::read_to_string(folder.path().join(name)).ok();
            let reading = || {
                let thread = folder.file_name().to_str()?.parse().ok()?;
                Some(((process, thread), (role(&read("comm")?), parse_schedstat(&read("schedstat")?)?)))
            };
            self.0.extend(reading());
        }
    }

    /// Adds the threads to `sums`, by name.
    pub fn add_to(&self, sums: &mut ThreadTimes) {
        for (name, time) in self.0.values() {
            let sum = sums.entry(name.clone()).or_default();
            *sum = ThreadTime {
                cpu_s: sum.cpu_s + time.cpu_s,
                runs: sum.runs + time.runs,
                count: sum.count + 1,
            };
        }
    }
}

/// Threads of one pool differ only in a number at the end of their names.
fn role(name: &str) -> String {
    name.trim_end_matches(|c: char| c.is_ascii_digit() || "\n -_".contains(c)).to_owned()
}

/// The fields are the nanoseconds on a processor, the nanoseconds in a run queue, and the number of runs.
fn parse_schedstat(line: &str) -> Option<ThreadTime> {
    let mut fields = line.split_whitespace().map(str::parse::<u64>);
    Some(ThreadTime { cpu_s: fields.next()?.ok()? as f64 / 1e9, runs: fields.nth(1)?.ok()?, count: 1 })
}

/// For how long these cores have had work while a hypervisor ran something else. Linux calls it steal time.
pub fn withheld_s(cores: &[usize]) -> f64 {
    parse_steal_s(&fs::read_to_string("/proc/stat").unwrap_or_default(), cores)
}

fn parse_steal_s(stat: &str, cores: &[usize]) -> f64 {
    let steal = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        cores.contains(&core.parse().ok()?).then(|| times.split(' ').nth(7)?.parse::<f64>().ok())?
    };
    stat.lines().filter_map(steal).sum::<f64>() / TICKS_A_SECOND
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_our_own_cores_count_as_withheld() {
        let stat = "cpu  9 9 9 9 9 9 9 700 0 0\ncpu0 9 9 9 9 9 9 9 100 0 0\ncpu1 9 9 9 9 9 9 9 200 0 0\n\
                    cpu2 9 9 9 9 9 9 9 400 0 0\nintr 1 2 3 4 5 6 7 8 9";
        assert_eq!(parse_steal_s(stat, &[0, 2]), 5.0);
    }

    #[test]
    fn a_pool_is_summed_under_one_name_even_after_its_threads_have_ended() {
        let mut threads = Threads::default();
        for name in ["burner-1", "burner-22"] {
            let burn = || {
                let clock = nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID;
                while Duration::from(clock.now().unwrap()) < Duration::from_millis(50) {}
                threads.read(std::process::id());
            };
            std::thread::scope(|scope| {
                drop(std::thread::Builder::new().name(name.into()).spawn_scoped(scope, burn))
            });
        }
        threads.read(std::process::id());
        let mut sums = ThreadTimes::new();
        threads.add_to(&mut sums);
        assert!((0.1..0.15).contains(&sums["burner"].cpu_s) && sums["burner"].runs >= 2, "{sums:?}");
    }
}
