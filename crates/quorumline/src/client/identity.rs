//! `identity`. The rules and the authorities are the values of keys, so these are ordinary appends and reads.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Subcommand;
use quorumline_client::{Consistency, Error};
use quorumline_state::{
    AUTHORITIES_PREFIX, IDENTITY_RULES_KEY, IdentityRule, REVOKED_KEY, revoked_in, validate_identity,
};
use quorumline_transport::{Description, identity_fingerprint, unix_time};
use serde_json::json;

use super::exit::of_read;
use super::output::{Format, print_json};
use super::{
    Target,
    settings::{Edit, edit, overwrite, withdraw},
};
use crate::text;

#[derive(clap::Args)]
pub struct IdentityCommand {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(Subcommand)]
enum Action {
    /// Print the authorities and the rules
    List(Common),
    /// Store or replace an authority's certificates. They admit nobody until a rule names the authority
    Trust {
        authority: String,
        /// Its certificates, in PEM
        file: PathBuf,
        #[command(flatten)]
        common: Common,
    },
    /// Remove an authority, and so refuse all that its rules admit
    Distrust {
        authority: String,
        #[command(flatten)]
        common: Common,
    },
    /// Take the holder of a certificate for a service
    Map {
        /// spiffe://DOMAIN/PATH, dns:NAME or cn:NAME. One part of it can be {name}
        identity: String,
        /// Who must have signed the certificate
        #[arg(long)]
        authority: String,
        /// The service's name, in which {name} stands for that part
        #[arg(long)]
        service: String,
        #[command(flatten)]
        common: Common,
    },
    /// Remove the rule for an identity, and close the connections that it has admitted
    Unmap {
        /// As the rule has it
        identity: String,
        #[arg(long)]
        authority: String,
        #[command(flatten)]
        common: Common,
    },
    /// Refuse every certificate with this identity, present and future, whatever the rules say
    Revoke {
        /// spiffe://DOMAIN/PATH, dns:NAME or cn:NAME
        identity: String,
        /// Accept it again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        common: Common,
    },
}

impl IdentityCommand {
    pub async fn run(self) -> Result<()> {
        let (position, common) = match self.action {
            Action::List(common) => return of_read(list(common).await),
            Action::Trust { authority, file, common } => {
                let (pem, _) = quorumline_pem::read_certificates(&file).map_err(invalid)?;
                let (key, client) = (authority_key(&authority)?, common.target.connect().await?);
                (overwrite(&client, &key, Some(pem)).await?.0, common)
            }
            Action::Distrust { authority, common } => {
                let (client, key) = (common.target.connect().await?, authority_key(&authority)?);
                // It deletes even an absent key, which voids a `trust` that is still under way.
                let (position, old) = withdraw(&client, &key).await?;
                ensure!(old.is_some(), invalid("there is no such authority"));
                (position, common)
            }
            Action::Map { identity, authority, service, common } => {
                (map(&common.target, IdentityRule { service, authority, identity }).await?, common)
            }
            Action::Unmap { identity, authority, common } => {
                let unmap = |text: &str| {
                    let (gone, kept) = split_rules(text, &authority, &identity)?;
                    ensure!(
                        !gone.is_empty(),
                        invalid("there is no such rule: see `quorumline identity list`")
                    );
                    Ok(kept)
                };
                (
                    edit(&common.target.connect().await?, IDENTITY_RULES_KEY, Edit::Revocation, unmap)
                        .await?,
                    common,
                )
            }
            Action::Revoke { identity, undo, common } => {
                (revoke(&common.target, &identity, undo).await?, common)
            }
        };
        common.format.written("position", position)
    }
}

fn invalid(problem: impl ToString) -> Error {
    Error::Invalid(problem.to_string())
}

fn authority_key(authority: &str) -> Result<String, Error> {
    let rule = IdentityRule { service: "x".into(), authority: authority.into(), identity: "cn:x".into() };
    rule.validate().map_err(invalid).map(|()| format!("{AUTHORITIES_PREFIX}{authority}"))
}

/// The rules for this identity, and the text of the others.
fn split_rules(text: &str, authority: &str, identity: &str) -> Result<(Vec<IdentityRule>, String)> {
    let rules = IdentityRule::parse_all(text.as_bytes())?.into_iter();
    let (same, others) =
        rules.partition::<Vec<_>, _>(|it| it.authority == authority && it.identity == identity);
    Ok((same, others.iter().map(|rule| format!("{rule}\n")).collect()))
}

/// It replaces any rule for the same identity and authority, since the two would deny each other.
async fn map(target: &Target, rule: IdentityRule) -> Result<u64> {
    rule.validate().map_err(invalid)?;
    let client = target.connect().await?;
    let is_trusted =
        client.get(&authority_key(&rule.authority)?, Consistency::Linearizable).await?.entry.is_some();
    edit(&client, IDENTITY_RULES_KEY, Edit::Grant, |text| {
        ensure!(
            is_trusted,
            invalid("there is no such authority: store it with `quorumline identity trust` first")
        );
        Ok(format!("{}{rule}\n", split_rules(text, &rule.authority, &rule.identity)?.1))
    })
    .await
}

async fn revoke(target: &Target, identity: &str, undo: bool) -> Result<u64> {
    validate_identity(identity).map_err(invalid)?;
    ensure!(!identity.contains("{name}"), invalid("give one identity, or `unmap` the rule"));
    let own = target.credentials()?.and_then(|own| Description::of_first(&own.certificate));
    let is_own = own.is_some_and(|own| own.added_identities().any(|it| it == identity));
    ensure!(!is_own, invalid("this command is using that identity: give other --credentials"));
    let fingerprint = identity_fingerprint(identity);
    let change = |list: &str| {
        ensure!(
            !undo || revoked_in(list.as_bytes())?.contains(&fingerprint[..]),
            invalid("that identity is not revoked")
        );
        let others = list.lines().filter(|line| !line.trim_start().starts_with(&fingerprint));
        let added = (!undo)
            .then(|| format!("{fingerprint} {} identity {identity}\n", quorumline_tls::date(unix_time())));
        Ok(others.map(|line| format!("{line}\n")).chain(added).collect())
    };
    let kind = if undo { Edit::Grant } else { Edit::Revocation };
    edit(&target.connect().await?, REVOKED_KEY, kind, change).await
}

async fn list(Common { format, target }: Common) -> Result<()> {
    let (client, mut out) = (target.connect().await?, io::stdout());
    let mut print = |json: serde_json::Value, fields: &[&str]| match format.json {
        true => print_json(&json),
        false => Ok(writeln!(
            out,
            "{}",
            Vec::from_iter(fields.iter().map(|it| text::field(it).to_string())).join("\t")
        )?),
    };
    for entry in client.list(AUTHORITIES_PREFIX, Consistency::Linearizable).await?.entries {
        let (name, pem) = (&entry.key[AUTHORITIES_PREFIX.len()..], String::from_utf8_lossy(&entry.value));
        for it in quorumline_pem::certificates(&pem)
            .unwrap_or_default()
            .iter()
            .filter_map(|der| Description::of(der))
        {
            let until = quorumline_tls::date(it.not_after).to_string();
            print(
                json!({ "authority": name, "subject": it.subject, "until": until }),
                &["authority", name, &it.subject, &until],
            )?;
        }
    }
    let value = async |key| {
        anyhow::Ok(client.get(key, Consistency::Linearizable).await?.entry.unwrap_or_default().value)
    };
    for IdentityRule { service, authority, identity } in
        IdentityRule::parse_all(&value(IDENTITY_RULES_KEY).await?)?
    {
        let json = json!({ "authority": authority, "identity": identity, "service": service });
        print(json, &["rule", &authority, &identity, &service])?;
    }
    for line in String::from_utf8_lossy(&value(REVOKED_KEY).await?).lines() {
        if let [_, _, "identity", identity] = line.splitn(4, ' ').collect::<Vec<_>>()[..] {
            print(json!({ "revoked": identity }), &["revoked", identity])?;
        }
    }
    Ok(())
}
