//! `quorumline certificate`: looks at certificates, revokes them, and handles signing requests.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use quorumline_api::{MembersResponse, StatusRequest};
use quorumline_client::{Append, Client, Consistency, Error};
use quorumline_replica::consensus::limits::REVOKED_KEYS_MAX;
use quorumline_state::{ClusterVersion, KeyPrint, REVOKED_KEY, revoked_in, revoked_peers_in};
use quorumline_tls::{TlsFolder, date};
use quorumline_transport::{Description, Holder, Identity, unix_time};
use tokio::time::{Instant, sleep};

use super::certificate_files::{Key, describe, parse_key};
use super::issue::Issuer;
use super::member::until_durable;
use super::remote::{Remote, Remotes};
use crate::client::{InDoubt, Target, of_read};
use crate::runtime::block_on;
use crate::text;

/// How long a member has to say which key it uses, or that it has stored a revocation.
const MEMBER_WAIT: Duration = Duration::from_secs(3);

#[derive(Subcommand)]
pub enum Command {
    /// Show the holder, the names, the dates and the key's fingerprint of each certificate in these files.
    Show {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Refuse a service's or a peer's key from now on, and close its connections. It needs `admin`, and is safe to repeat.
    Revoke {
        /// A certificate, or its key's fingerprint. CLUSTER/authority/issued has a copy of each one issued.
        #[arg(required = true, value_name = "FILE|FINGERPRINT")]
        certificates: Vec<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Make a new key, and a signing request with the names that its certificate needs.
    Request {
        #[command(flatten)]
        holder: HolderArguments,
        /// The cluster's full name, as `certificate show` prints it for an existing certificate of the same kind.
        #[arg(long, value_name = "NAME", required_unless_present = "hosts")]
        cluster_name: Option<String>,
        /// Where to write ROLE.key and ROLE.csr.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Sign a request, and print the certificate. Only the key comes from the request: you give the names.
    Sign {
        /// The signing request, in PEM.
        request: PathBuf,
        #[command(flatten)]
        holder: HolderArguments,
        #[command(flatten)]
        issuer: Issuer,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct HolderArguments {
    /// For the service.pem of this service.
    #[arg(long, value_name = "NAME")]
    service: Option<String>,
    /// For the peer.pem of the member with this ID, which `member list` shows.
    #[arg(long, value_name = "ID")]
    member: Option<u32>,
    /// For the server.pem of a replica or follower that clients reach by this name or address. Repeat it for each.
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
}

impl From<HolderArguments> for Holder {
    fn from(HolderArguments { service, member, hosts }: HolderArguments) -> Holder {
        service.map(Holder::Service).or(member.map(Holder::Peer)).unwrap_or(Holder::Server(hosts))
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Show { files } => of_read(files.iter().try_for_each(|file| show(file))),
            Command::Revoke { certificates, target } => block_on(revoke(&certificates, &target)),
            Command::Request { holder, cluster_name, out } => {
                // A client port's certificate does not name its cluster.
                let request =
                    TlsFolder(out).write_request(&holder.into(), cluster_name.as_deref().unwrap_or("any"))?;
                let (request, certificate) = (request.display(), request.with_extension("pem"));
                eprintln!(
                    "Wrote {request} and its key. Have it signed, and save the result as {}.",
                    certificate.display()
                );
                Ok(())
            }
            Command::Sign { request, holder, issuer } => {
                Ok(io::stdout().write_all(issuer.open()?.sign(&holder.into(), &request)?.as_bytes())?)
            }
        }
    }
}

fn show(file: &Path) -> Result<()> {
    for it in describe(file)? {
        let trouble = it.trouble(unix_time()).map(|trouble| format!("; it {trouble}")).unwrap_or_default();
        for (label, value) in [
            ("file", file.display().to_string()),
            ("holder", it.identity.as_ref().map_or(it.subject.clone(), Identity::to_string)),
            ("names", it.names.join(", ")),
            ("valid", format!("from {} until {}{trouble}", date(it.not_before), date(it.not_after))),
            ("key", it.fingerprint),
        ] {
            writeln!(io::stdout(), "{label:8}{}", text::line(&value))?;
        }
        writeln!(io::stdout())?;
    }
    Ok(())
}

/// The list with these keys. One that was listed without its holder gets that now.
fn extended(list: &str, keys: &[Key]) -> Result<String> {
    let mut list = list.to_owned();
    for Key { fingerprint, note, .. } in keys {
        let is_bare =
            |line: &&str| line.starts_with(fingerprint) && line.split_ascii_whitespace().count() <= 2;
        list = list
            .lines()
            .filter(|line| note.is_empty() || !is_bare(line))
            .map(|line| format!("{line}\n"))
            .collect();
        if !revoked_in(list.as_bytes())?.contains(&fingerprint[..]) {
            list += format!("{fingerprint} {} {note}", date(unix_time())).trim_end();
            list.push('\n');
        }
    }
    Ok(quorumline_state::with_members_last(&list))
}

/// Names the keys that may be peers', and for which the members' copy of the list has no room.
fn warn_of_overflow(before: &str, after: &str) {
    let kept = |list: &str, max| revoked_peers_in(list.as_bytes(), ClusterVersion::NEWEST, max);
    let left_out = |list| {
        let copied = BTreeSet::from_iter(kept(list, REVOKED_KEYS_MAX));
        BTreeSet::from_iter(kept(list, usize::MAX).into_iter().filter(|key| !copied.contains(key)))
    };
    for KeyPrint(key) in &left_out(after) - &left_out(before) {
        eprintln!(
            "Warning: over {REVOKED_KEYS_MAX} revoked keys may be peers'. A replica that has missed the revocation of the key \
             {key:016x}… would accept it from a peer. If it is a peer's, revoke it by its certificate's file."
        );
    }
}

async fn revoke(arguments: &[String], target: &Target) -> Result<()> {
    let keys: Vec<_> = arguments.iter().map(|argument| parse_key(argument)).collect::<Result<_>>()?;
    let is_listed = |fingerprint: &str| keys.iter().any(|key| key.fingerprint == fingerprint);
    let own = target.credentials()?.and_then(|own| Description::of_first(&own.certificate));
    ensure!(
        !own.is_some_and(|own| is_listed(&own.fingerprint)),
        "this command is using that certificate. Issue another with `quorumline certify`, and give it as --credentials"
    );
    let peers = Vec::from_iter(keys.iter().filter(|key| key.may_be_a_peers()).map(|key| &key.identity));
    if !peers.is_empty() {
        check_no_member_uses(target, is_listed).await?;
    }
    let client = target.connect().await?;
    loop {
        let (list, position) = match client.get(REVOKED_KEY, Consistency::Linearizable).await?.entry {
            Some(entry) => {
                (format!("{}\n", String::from_utf8_lossy(&entry.value).trim_end()), entry.position)
            }
            None => (String::new(), 0),
        };
        let longer = extended(&list, &keys)?;
        match client.append(Append::new().put(REVOKED_KEY, longer.clone()).if_at(REVOKED_KEY, position)).await
        {
            Err(Error::ConditionFailed { .. }) => {}
            written => break written.map(|_| warn_of_overflow(&list, &longer))?,
        }
    }
    if !peers.is_empty() {
        until_members_know(target, &peers).await.map_err(|error| {
            InDoubt(format!(
                "the key is listed, but a majority may not have that on disk: repeat the command. {error:#}"
            ))
        })?;
    }
    eprintln!(
        "Revoked. Each replica and follower closes the connections within a second of receiving this entry."
    );
    Ok(())
}

/// Waits until a majority has the revocation on disk, and a little longer if the rest could be deceived.
async fn until_members_know(target: &Target, holders: &[&Option<Identity>]) -> Result<()> {
    let (remotes, mut give_up_at) = (Remotes::serving(target).await?, None);
    loop {
        let members = until_durable(&remotes).await?;
        let exposed = exposed(&members, holders);
        if exposed.is_empty() {
            return Ok(());
        }
        if Instant::now() >= *give_up_at.get_or_insert(Instant::now() + MEMBER_WAIT) {
            eprintln!(
                "Warning: these members have yet to hear of the revocation: {}. With the key's holder they could form a \
                 majority, so keep the holder from their peer ports until they have caught up.",
                text::line(&exposed.join(", "))
            );
            return Ok(());
        }
        sleep(MEMBER_WAIT / 30).await;
    }
}

/// The names of the voters that lack the revocation, if they are a majority together with the keys' `holders`.
fn exposed<'a>(members: &'a MembersResponse, holders: &[&Option<Identity>]) -> Vec<&'a str> {
    let is_holder =
        |id| holders.iter().any(|it| matches!(it, Some(Identity::Peer { member, .. }) if *member == id));
    let voters = members.members.iter().filter(|member| member.voting);
    let behind = voters.clone().filter(|it| members.behind.contains(&it.id) && !is_holder(it.id));
    let stolen = voters.clone().filter(|it| is_holder(it.id)).count()
        + holders.iter().filter(|it| it.is_none()).count();
    let is_majority = 2 * (behind.clone().count() + stolen) > voters.count();
    behind.filter(|_| is_majority).map(|member| member.name.as_str()).collect()
}

/// Revoking the keys that members use could cost the cluster its majority.
async fn check_no_member_uses(target: &Target, is_listed: impl Fn(&str) -> bool) -> Result<()> {
    let mut all = target.clone();
    let members =
        Remote::status_of_any(target).await?.replicas.into_iter().filter_map(|replica| replica.member);
    all.endpoints.extend(members.map(|member| member.client_address).filter(|address| !address.is_empty()));
    let status_of = async |client: Client| {
        let remote = Remote::new(&client, target).await?;
        anyhow::Ok(remote.answer(remote.cluster().status(StatusRequest {})).await?.into_inner())
    };
    let asked = all.each()?.into_iter().map(|client| tokio::time::timeout(MEMBER_WAIT, status_of(client)));
    for status in join_all(asked).await.into_iter().flatten().flatten() {
        if status.certificates.iter().any(|it| it.role == "peer" && is_listed(&it.fingerprint)) {
            bail!(
                "the member {} still uses that key: give it another with `quorumline recertify` first",
                status.name
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two that version 4 keeps of the keys 1, 2 and 3, which are revoked in turn.
    fn kept(first_note: &str) -> Vec<KeyPrint> {
        let mut list = String::new();
        for (number, note) in (1..).zip([first_note, "", ""]) {
            let key =
                Key { fingerprint: format!("{number:016x}{:048}", 0), identity: None, note: note.into() };
            list = extended(&list, &[key]).unwrap();
        }
        revoked_peers_in(list.as_bytes(), ClusterVersion::V4, 2)
    }

    #[test]
    fn at_version_4_keys_of_unknown_holders_push_out_no_members_key() {
        assert_eq!(kept("member 1 of cluster c"), [3, 1].map(KeyPrint));
    }

    #[test]
    #[should_panic(expected = "known issue: version 4 drops the oldest bare key")]
    fn at_version_4_keys_of_unknown_holders_do_not_push_out_each_other() {
        assert_eq!(kept("").len(), 2);
        assert!(kept("").contains(&KeyPrint(1)), "known issue: version 4 drops the oldest bare key");
    }
}
