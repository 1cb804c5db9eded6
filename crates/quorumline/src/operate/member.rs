//! `quorumline member`: changes the members through the log, and equips a newcomer.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{ChangeMembersRequest, Member, MembersRequest, MembersResponse, StatusRequest};
use quorumline_setup::ClusterFolder;
use quorumline_setup::config::Contact;
use tokio::time::{Instant, sleep};

use super::found::{MEMBER_SYNTAX, parse_member};
use super::remote::{Remotes, explain};
use super::table::print_table;
use crate::client::{InDoubt, Target, of_read};
use crate::text;

/// How long a voter must be silent before a member with its name and addresses may replace it.
const SILENCE_MIN: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// Print JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Subcommand)]
enum Action {
    /// List the members.
    List,
    /// Add a member and write its folder. It gets its vote once it has caught up.
    Add(Newcomer),
    /// Remove a member for good. Refused if no live majority would remain.
    Remove(Leaver),
    /// Remove one member and add another, in one step. The name and addresses may stay the same, if the old member is down.
    Replace {
        #[command(flatten)]
        leaver: Leaver,
        #[command(flatten)]
        newcomer: Newcomer,
    },
}

#[derive(Args)]
struct Leaver {
    /// The member to remove.
    name: String,
    /// Its disk is lost for good. Remove it even if the others lack old entries that it holds.
    #[arg(long)]
    lost: bool,
}

#[derive(Args)]
struct Newcomer {
    /// The new member, and the HOST:PORT at which peers (UDP) and clients (TCP) reach it.
    #[arg(value_name = MEMBER_SYNTAX, value_parser = parse_member)]
    contact: Contact,
    /// The folder that `quorumline init` wrote. The new member's folder goes there too.
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// Let it serve clients without TLS, and give them every right.
    #[arg(long)]
    open: bool,
}

impl Newcomer {
    fn among<'a>(&self, members: &'a MembersResponse) -> Option<&'a Member> {
        let Contact { name, peer_address, client_address, .. } = &self.contact;
        let is_it = |it: &&Member| {
            (&it.name, &it.peer_address, &it.client_address) == (name, peer_address, client_address)
        };
        members.members.iter().find(is_it)
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let remotes = Remotes::serving(&arguments.target).await?;
    let list = async |mut cluster: ClusterClient<_>| cluster.members(MembersRequest {}).await;
    let before = remotes.ask(list).await?.map_err(explain)?;
    let id_of = |name: &str| {
        let member = before.members.iter().find(|member| member.name == name);
        member
            .map(|member| member.id)
            .with_context(|| format!("no member is named {name}: see `member list`"))
    };
    let after = match &arguments.action {
        Action::List => before.clone(),
        Action::Add(newcomer) => {
            admit(&remotes, &arguments.target, &before, Default::default(), newcomer).await?
        }
        Action::Replace { leaver: Leaver { name, lost }, newcomer } => {
            // If the old member is gone and the new one is there, this repeats a replacement that has happened.
            let remove = match (id_of(name), newcomer.among(&before)) {
                (Err(_), Some(_)) => 0,
                // With the same name and addresses, only a voter that has fallen silent can be the one to replace.
                (Ok(id), Some(same)) if same.id == id && (!same.voting || is_up(&remotes, id).await?) => {
                    eprintln!(
                        "{name} is {}, so it is kept. To replace it all the same, give the new member another name.",
                        if same.voting { "running" } else { "still joining" }
                    );
                    0
                }
                (id, _) => id?,
            };
            let removal = ChangeMembersRequest { remove, add: None, lost: *lost };
            admit(&remotes, &arguments.target, &before, removal, newcomer).await?
        }
        Action::Remove(Leaver { name, lost }) => {
            let after = match id_of(name) {
                Ok(remove) => {
                    let request = ChangeMembersRequest { remove, add: None, lost: *lost };
                    change(&remotes, &arguments.target, &before, request).await?
                }
                Err(_) if before.former_names.contains(name) => until_durable(&remotes).await?,
                // A replica of release 0.2.0 names no former member, so the operator may yet take this for done.
                Err(absent) => return until_durable(&remotes).await.and(Err(absent)),
            };
            eprintln!("Removed {name}. Stop it, and delete its folder once no replica is catching up.");
            after
        }
    };
    // Any change has been made by now, so what is left only reads.
    let printed = match arguments.json {
        true => writeln!(io::stdout(), "{}", text::json(&after)?),
        false => print_members(after.members),
    };
    of_read(printed.map_err(Into::into))
}

/// Whether a serving replica hears this member. One late heartbeat must not pass for its death, so this looks for a while.
/// One that has just died is not missed at once, so the first looks cannot show that it is up either.
async fn is_up(remotes: &Remotes, id: u32) -> Result<bool> {
    let status = async |mut cluster: ClusterClient<_>| cluster.status(StatusRequest {}).await;
    let began = Instant::now();
    let mut heard_at = began;
    loop {
        let asked_at = Instant::now();
        let replicas = remotes.ask(status).await?.map_err(explain)?.replicas;
        if replicas.iter().any(|it| !it.silent && it.member.as_ref().is_some_and(|member| member.id == id)) {
            heard_at = asked_at;
        }
        if heard_at >= began + SILENCE_MIN {
            return Ok(true);
        }
        if asked_at >= heard_at + SILENCE_MIN {
            return Ok(false);
        }
        sleep(SILENCE_MIN / 20).await;
    }
}

/// Waits until a majority has the members on disk. A command that finds its change made may be repeating one whose answer was
/// lost, and the operator will act on what it says.
pub(super) async fn until_durable(remotes: &Remotes) -> Result<MembersResponse> {
    let no_change =
        async |mut cluster: ClusterClient<_>| cluster.change_members(ChangeMembersRequest::default()).await;
    remotes.ask(no_change).await?.map_err(explain)
}

/// A replica that is asked to remove itself never hears that the others have synced the change. The request is safe to
/// repeat, so we then repeat it at a member that stays.
async fn change(
    remotes: &Remotes,
    target: &Target,
    before: &MembersResponse,
    request: ChangeMembersRequest,
) -> Result<MembersResponse> {
    let change = async |mut cluster: ClusterClient<_>| cluster.change_members(request.clone()).await;
    let answer = match remotes.ask(&change).await {
        Ok(Err(status)) if status.code() == tonic::Code::Unavailable => {
            let mut target = target.clone();
            let others = before.members.iter().filter(|member| member.id != request.remove);
            target.endpoints.extend(others.map(|member| member.client_address.clone()));
            target.endpoints.sort();
            target.endpoints.dedup();
            async { Remotes::serving(&target).await?.ask(&change).await }.await
        }
        answer => answer,
    };
    // One endpoint's refusal, or the want of a majority, says nothing of what another has proposed.
    answer.and_then(|answer| answer.map_err(explain)).map_err(|error| match remotes.may_have_acted() {
        true => {
            InDoubt(format!("the change may have been made, or may yet be: repeat the command before you stop any member. {error:#}"))
                .into()
        }
        false => error,
    })
}

async fn admit(
    remotes: &Remotes,
    target: &Target,
    before: &MembersResponse,
    removal: ChangeMembersRequest,
    newcomer: &Newcomer,
) -> Result<MembersResponse> {
    // Whatever could stop us from writing the folder is checked before the cluster changes.
    let Contact { name, peer_address, client_address, .. } = newcomer.contact.clone();
    let folder = ClusterFolder::open(&newcomer.cluster)?;
    let (ours, theirs) = (folder.cluster_name(), &before.cluster);
    ensure!(
        ours == theirs,
        "{} belongs to {ours}, but the endpoints to {theirs}",
        newcomer.cluster.display()
    );
    let present = newcomer.among(before).filter(|_| removal.remove == 0);
    if present.is_some_and(|member| member.voting || folder.has_whole_member(&name)) {
        let after = until_durable(remotes).await?;
        eprintln!("{name} is a member already. Nothing has changed.");
        return Ok(after);
    }
    // An earlier attempt may have left part of the folder, which is then written again.
    if present.is_none() {
        folder.check_room_for(&name)?;
    }

    let add = Some(Member { name: name.clone(), peer_address, client_address, ..Member::default() });
    let after = change(remotes, target, before, ChangeMembersRequest { add, ..removal }).await?;
    let contact = |Member { id, name, peer_address, client_address, .. }| Contact {
        id,
        name,
        peer_address,
        client_address,
    };
    // An empty store takes its contacts for the voters, and would wait for members that have never started.
    let is_contact = |member: &&Member| member.voting || member.name == name;
    let contacts: Vec<_> = after.members.iter().filter(is_contact).cloned().map(contact).collect();
    let added = contacts
        .iter()
        .find(|contact| contact.name == name)
        .context("the member was removed again at once")?;
    folder.write_newcomer(added, &contacts, newcomer.open)?;
    eprintln!(
        "Added {name}, without a vote until it has caught up. Move its folder to its host, and run there:\n"
    );
    eprintln!("  quorumline serve --config {}\n", folder.config_path(&name).display());
    Ok(after)
}

fn print_members(members: Vec<Member>) -> std::io::Result<()> {
    let header = ["ID", "NAME", "PEER ADDRESS", "CLIENT ADDRESS", "VOTES"].map(String::from).to_vec();
    let row = |Member { id, name, peer_address, client_address, voting }| {
        vec![
            id.to_string(),
            name,
            peer_address,
            client_address,
            if voting { "yes" } else { "not yet" }.into(),
        ]
    };
    print_table(&[header].into_iter().chain(members.into_iter().map(row)).collect::<Vec<_>>())
}
