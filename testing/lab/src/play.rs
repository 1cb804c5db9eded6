//! A cluster kept up behind a scenario's network, with faults typed by hand.

use std::path::Path;

use anyhow::{Context, Result, bail};
use tokio::sync::mpsc;

use crate::cluster::{Cluster, Snapshots};
use crate::scenario::{FIRST, Fault, Scenario, Strike};
use crate::system::System;

const HELP: &str = "\
Type a fault, and it lasts until you heal it. A SITE may be @first, and the far end of a link may be *.
  pause SITE...       kill SITE...        isolate SITE...     wipe SITE...
  power_loss SITE...  corrupt SITE...     replace SITE...     slow_disk SITE... MS
  cut SITE SITE       delay SITE SITE MS  loss SITE SITE PERCENT    throttle SITE SITE MBIT_S
  mtu SITE SITE BYTES police SITE... MBIT_S                   starve SITE... CORES
  heal [NUMBER]       status              quit";

/// The scenario's load and faults are not played.
pub async fn play<S: System>(
    mut scenario: Scenario,
    options: &S::Options,
    disks: Option<&Path>,
    logs: &Path,
) -> Result<()> {
    // Any disk may be struck, so each is prepared as if the scenario said so.
    scenario.faults = vec![parse_fault(&["power_loss", FIRST])?];
    scenario.load.rate = vec![(0.0, 0.0)];
    let cluster = Cluster::<S>::start(scenario, options, disks, logs).await?;
    let setting = &cluster.setting;
    println!("The cluster is up, with its logs in {}. To be a client at a site:", logs.display());
    for site in setting.sites() {
        println!(
            "  {}: export QUORUMLINE_ENDPOINTS={}",
            setting.name(site),
            setting.endpoints(site).join(",")
        );
    }
    println!("{HELP}");

    let mut console = Console { cluster: &cluster, in_force: Vec::new() };
    let mut lines = typed_lines();
    loop {
        let line = tokio::select! {
            // With no terminal there is nothing to type, and the cluster stays up until it is interrupted.
            Some(line) = lines.recv() => line,
            (site, detail) = cluster.next_crash() => {
                println!("{} has stopped: {detail}", setting.name(site));
                continue;
            }
        };
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["quit"] => return Ok(()),
            ref words => console.obey(words).await.unwrap_or_else(|error| println!("{error:#}\n{HELP}")),
        }
    }
}

struct Console<'a, S> {
    cluster: &'a Cluster<S>,
    in_force: Vec<Strike>,
}

impl<S: System> Console<'_, S> {
    async fn obey(&mut self, words: &[&str]) -> Result<()> {
        let setting = &self.cluster.setting;
        match words {
            [] | ["status"] => println!("@first is {}", setting.name(self.cluster.first().await)),
            ["heal"] => {
                while let Some(strike) = self.in_force.pop() {
                    self.cluster.lift(&strike).await?;
                }
            }
            ["heal", number] => {
                let index = (0..self.in_force.len()).find(|index| (index + 1).to_string() == *number);
                self.cluster.lift(&self.in_force.remove(index.context("no fault has that number")?)).await?;
            }
            _ => {
                let fault = parse_fault(words)?;
                fault.validate(&setting.scenario)?;
                let strike = self.cluster.aim(&fault).await;
                self.in_force.push(strike.clone());
                self.cluster.inflict(&strike, Snapshots::new(), rand::random()).await?;
            }
        }
        if self.in_force.is_empty() {
            println!("no fault is in force");
        }
        for (strike, number) in self.in_force.iter().zip(1..) {
            println!("{number}. {}", strike.describe(&setting.scenario.network));
        }
        Ok(())
    }
}

/// Reads `KIND NAME... [NUMBER]` as the `[[fault]]` that says the same.
fn parse_fault(words: &[&str]) -> Result<Fault> {
    let (&kind, mut names) = words.split_first().context("say a kind of fault")?;
    let mut table = toml::toml! { at_s = 0.0 for_s = 0.0 kind = kind };
    let key = match kind {
        "slow_disk" => Some("delay_ms"),
        "delay" => Some("rtt_ms"),
        "loss" => Some("loss_percent"),
        "throttle" | "police" => Some("mbit_s"),
        "mtu" => Some("mtu_bytes"),
        "starve" => Some("cores"),
        _ => None,
    };
    if let Some(key) = key {
        let number = names.split_off_last().and_then(|number| number.parse::<f64>().ok());
        let number = number.with_context(|| format!("{kind} ends with a number"))?;
        table.insert(key.into(), if kind == "mtu" { (number as i64).into() } else { number.into() });
    }
    let mut fault: Fault = table.try_into().ok().with_context(|| format!("{kind:?} is no command"))?;
    match (fault.kind.takes_links(), names) {
        (true, [from, to]) => fault.links = vec![(from.to_string(), to.to_string())],
        (true, _) => bail!("{kind} takes the two ends of a link"),
        (false, _) => fault.sites = names.iter().map(ToString::to_string).collect(),
    }
    Ok(fault)
}

/// On a plain thread, since a read of the terminal cannot be cancelled and would hold up the runtime's end.
fn typed_lines() -> mpsc::Receiver<String> {
    let (sender, receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.blocking_send(line))
    });
    receiver
}
