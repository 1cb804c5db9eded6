//! `quorumline member`: changes the members through the log, and equips a newcomer.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{ChangeMembersRequest, Member, MembersResponse};
use quorumline_setup::ClusterFolder;
use quorumline_setup::config::Contact;

use super::found::{MEMBER_SYNTAX, parse_member};
use super::remote::{Remotes, explain};
use super::table::print_table;
use crate::client::{Target, of_read};
use crate::text;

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
    /// Remove one member and add another, in one step. With --id, the name and addresses may stay the same.
    Replace {
        #[command(flatten)]
        leaver: Leaver,
        /// The old member's ID, from `member list`. Required if the name and addresses stay, so that a repeat spares the new member.
        #[arg(long)]
        id: Option<u32>,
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
    let before = remotes.members().await?;
    let after = match &arguments.action {
        Action::List => before.clone(),
        Action::Add(newcomer) => {
            admit(&remotes, &arguments.target, &before, Default::default(), newcomer).await?
        }
        Action::Replace { leaver: Leaver { name, lost }, id, newcomer } => {
            let remove = to_replace(&before, name, *id, newcomer.among(&before))?;
            let removal = ChangeMembersRequest { remove, lost: *lost, ..Default::default() };
            admit(&remotes, &arguments.target, &before, removal, newcomer).await?
        }
        Action::Remove(Leaver { name, lost }) => {
            let after = match id_of(&before, name) {
                Ok(remove) => {
                    let request = ChangeMembersRequest { remove, lost: *lost, ..Default::default() };
                    change(&remotes, &arguments.target, &before, request).await?
                }
                Err(_) if before.former_names.contains(name) => {
                    change(&remotes, &arguments.target, &before, Default::default()).await?
                }
                Err(absent) => return Err(absent),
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

fn id_of(members: &MembersResponse, name: &str) -> Result<u32> {
    let member = members.members.iter().find(|member| member.name == name);
    member.map(|member| member.id).with_context(|| format!("no member is named {name}: see `member list`"))
}

/// The ID of the member to remove, or 0 if the command repeats a replacement that has happened. `same` is the member that
/// has the newcomer's name and addresses already. Only an ID can tell whether that is the old member or the new one.
fn to_replace(
    members: &MembersResponse,
    name: &str,
    given: Option<u32>,
    same: Option<&Member>,
) -> Result<u32> {
    let is_gone = |id| id > 0 && members.members.iter().all(|member| member.id != id);
    match (id_of(members, name), given, same) {
        (Ok(named), Some(id), _) if id == named => Ok(id),
        // IDs only grow, so a newcomer's is above that of the member that it has replaced.
        (_, Some(id), Some(same)) if is_gone(id) && id < same.id => Ok(0),
        (Ok(named), Some(id), _) => bail!("{name} has the ID {named}, not {id}. Nothing has changed"),
        (Ok(named), None, Some(same)) if same.id == named => bail!(
            "{name} has these addresses already, and may be the new member of an earlier replacement. Nothing has \
             changed. Add `--id` with the ID of the member to replace: the present {name} has {named}"
        ),
        (Err(_), None, Some(_)) => Ok(0),
        (named, ..) => named,
    }
}

/// Waits until a majority has the members on disk.
pub(super) async fn until_durable(remotes: &Remotes) -> Result<MembersResponse> {
    let no_change =
        async |mut cluster: ClusterClient<_>| cluster.change_members(ChangeMembersRequest::default()).await;
    remotes.ask(no_change).await?.map_err(explain)
}

/// A command that finds its change made sends the empty request. That calls off earlier commands, and waits until the members are on disk.
///
/// A replica that is asked to remove itself never hears that the others have synced the change. The request is safe to
/// repeat, so we then repeat it at a member that stays.
async fn change(
    remotes: &Remotes,
    target: &Target,
    before: &MembersResponse,
    request: ChangeMembersRequest,
) -> Result<MembersResponse> {
    let request = ChangeMembersRequest { members_version: Some(before.version), ..request };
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
    remotes.of_change(answer, "repeat the command before you stop any member")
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
        let after = change(remotes, target, before, Default::default()).await?;
        ensure!(
            newcomer.among(&after).is_some(),
            "{name} has just been removed. Repeat the command to add it again"
        );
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
