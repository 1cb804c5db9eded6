//! `quorumline dev`: a real cluster on loopback, each replica its own process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::select_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_client::Client;
use quorumline_setup::config::{Config, Contact};
use quorumline_setup::{ClusterFolder, Founding};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

use super::wan;

const REPLICAS_DEFAULT: u16 = 7;
const PORT_DEFAULT: u16 = 7401;

#[derive(Args)]
pub struct Arguments {
    /// How many replicas a new cluster has [default: 7].
    #[arg(long, value_name = "N")]
    replicas: Option<u16>,
    /// Where the cluster keeps its data, from one run to the next.
    #[arg(long, default_value = "quorumline-dev")]
    dir: PathBuf,
    /// The first of a new cluster's consecutive ports: TCP for clients, and UDP for peers [default: 7401].
    #[arg(long)]
    port: Option<u16>,
    /// Put the round trips of seven cities between the replicas, and append ten entries a second through each.
    #[arg(long)]
    wan: bool,
}

struct Replica {
    contact: Contact,
    folder: PathBuf,
    config: PathBuf,
    process: Child,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let members = find_or_found(&arguments)?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hang_up = signal(SignalKind::hangup())?;
    let mut routes = if arguments.wan { wan::connect(&members).await? } else { Vec::new() }.into_iter();
    let start = |contact| Replica::start(&arguments.dir, contact, routes.next());
    let mut replicas = members.into_iter().map(start).collect::<Result<Vec<_>>>()?;

    let outcome = tokio::select! {
        outcome = supervise(&mut replicas, arguments.wan) => outcome,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        _ = hang_up.recv() => Ok(()),
    };
    for pid in replicas.iter().filter_map(Replica::pid) {
        // It may be paused, since that is one of the things to try.
        let _ = kill(pid, Signal::SIGTERM).and_then(|()| kill(pid, Signal::SIGCONT));
    }
    for replica in &mut replicas {
        replica.process.wait().await?;
    }
    outcome.inspect(|()| eprintln!("\nStopped. The data stays in {}.", arguments.dir.display()))
}

fn find_or_found(arguments: &Arguments) -> Result<Vec<Contact>> {
    let name = |id: u32, is_wan| if is_wan { wan::member_name(id as usize - 1) } else { format!("r{id}") };
    let config = |is_wan| arguments.dir.join(name(1, is_wan)).join("config.toml");
    let first =
        Some(config(!arguments.wan)).filter(|other| other.exists()).unwrap_or_else(|| config(arguments.wan));
    if !first.exists() {
        let contact = |id: u32| {
            let address = format!("127.0.0.1:{}", u32::from(arguments.port.unwrap_or(PORT_DEFAULT)) + id - 1);
            Contact {
                id,
                name: name(id, arguments.wan),
                peer_address: address.clone(),
                client_address: address,
            }
        };
        let members: Vec<_> =
            (1..=arguments.replicas.unwrap_or(REPLICAS_DEFAULT).into()).map(contact).collect();
        ClusterFolder::found(
            &arguments.dir,
            &Founding {
                name: "dev",
                members: &members,
                open: true,
                backup: None,
                issuing: Default::default(),
            },
        )?;
    }
    let members = Config::load(&first)?.members;
    let (count, address) = (members.len(), &members[0].client_address);
    ensure!(
        arguments.replicas.is_none_or(|wanted| usize::from(wanted) == count)
            && arguments.port.is_none_or(|port| address.ends_with(&format!(":{port}"))),
        "{} holds a cluster of {count}, from {address}: delete that folder to start afresh, or use --dir",
        arguments.dir.display()
    );
    Ok(members)
}

/// Waits for every replica to serve, and then reports each that ends. It restarts none.
async fn supervise(replicas: &mut Vec<Replica>, is_wan: bool) -> Result<()> {
    let addresses: Vec<_> = replicas.iter().map(|replica| replica.contact.client_address.clone()).collect();
    let client = Client::new(quorumline_client::Config {
        patience: None,
        ..quorumline_client::Config::new(&addresses)
    })?;
    let all_serve = async {
        for index in 0..addresses.len() {
            client.via(index).get("dev", quorumline_client::Consistency::Linearizable).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        served = all_serve => served?,
        ended = next_to_end(replicas) => bail!("{} did not start: {}", ended.contact.name, ended.last_words()),
    }
    drop(client);
    if is_wan {
        wan::start_load(&addresses)?;
    }
    greet(replicas, &addresses, is_wan);

    while !replicas.is_empty() {
        let Replica { contact, folder, config, .. } = next_to_end(replicas).await;
        let (name, folder) = (contact.name, folder.display());
        eprintln!(
            "{name} has ended (see {folder}/log). Bring it back: {} serve --config {}",
            program(),
            config.display()
        );
    }
    Ok(())
}

async fn next_to_end(replicas: &mut Vec<Replica>) -> Replica {
    let (_, index, _) = select_all(replicas.iter_mut().map(|replica| Box::pin(replica.process.wait()))).await;
    replicas.remove(index)
}

fn greet(replicas: &[Replica], addresses: &[String], is_wan: bool) {
    eprintln!("The cluster is serving. Ctrl-C stops it.\n");
    let width = replicas.iter().map(|replica| replica.contact.name.len()).max().unwrap_or(0);
    for (index, replica) in replicas.iter().enumerate() {
        let site = if is_wan { format!("{:12}", wan::site(index)) } else { String::new() };
        let (Contact { name, client_address, .. }, pid) =
            (&replica.contact, replica.process.id().unwrap_or(0));
        eprintln!(
            "  {name:width$}  {site}{client_address}  pid {pid:<7}  {}",
            replica.folder.join("log").display()
        );
    }
    eprintln!("\nWatch it at http://{}/, and try in another terminal:\n", addresses[0]);
    if addresses[0] != format!("127.0.0.1:{PORT_DEFAULT}") {
        eprintln!("  export QUORUMLINE_ENDPOINTS={}", addresses.join(","));
    }
    for example in ["append --key greeting hello", "get greeting", "tail -f", "status"] {
        eprintln!("  {} {example}", program());
    }
    let spare = (replicas.len() - 1) / 2;
    match is_wan {
        true => eprintln!(
            "\nA writer in each city appends under {}. Pause any {spare} of the replicas with `kill -STOP PID`, even the first\n\
             in the order, and see on another's page that appends go on. `kill -CONT PID` brings one back.",
            wan::LOAD_PREFIX
        ),
        false => eprintln!("\nThen kill any {spare} of the replicas, and try again."),
    }
}

/// This binary, as the user would type it.
fn program() -> String {
    std::env::args().next().unwrap_or_else(|| "quorumline".into())
}

impl Replica {
    fn start(dir: &Path, contact: Contact, routes: Option<BTreeMap<String, String>>) -> Result<Replica> {
        let folder = dir.join(&contact.name);
        let mut config = folder.join("config.toml");
        if let Some(routes) = routes {
            // A copy, since the relays last only for this run.
            let mut settings: toml::Table = fs::read_to_string(&config)?.parse()?;
            settings.insert("routes".into(), routes.into());
            config.set_file_name("wan.toml");
            fs::write(&config, settings.to_string())?;
        }
        let log = File::options().create(true).append(true).open(folder.join("log"))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("serve").arg("--config").arg(&config);
        // In a group of its own, so that Ctrl-C reaches only us and we can tell a stop from a failure.
        command.stdin(Stdio::null()).stderr(log).process_group(0).kill_on_drop(true);
        Ok(Replica { contact, folder, config, process: command.spawn().context("cannot start a replica")? })
    }

    fn pid(&self) -> Option<Pid> {
        self.process.id().map(|id| Pid::from_raw(id as i32))
    }

    fn last_words(&self) -> String {
        let log = fs::read_to_string(self.folder.join("log")).unwrap_or_default();
        log.lines().last().unwrap_or("it logged nothing").trim_start_matches("error: ").into()
    }
}
