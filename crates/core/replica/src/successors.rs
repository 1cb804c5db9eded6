//! Where a replica's clients can find the members. A removed replica may never apply the slot that removed it, so from cluster
//! version 3 on its peers name the members with their notice.

use quorumline_agreement::{Agreement, Heard, Members};
use serde::{Deserialize, Serialize};

/// The members' addresses for clients, as of one version of the members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientAddresses {
    pub version: u64,
    pub addresses: Vec<String>,
}

impl ClientAddresses {
    pub fn of(members: &Members) -> Self {
        let addresses = members.list.iter().map(|member| member.client_address.clone()).collect();
        Self { version: members.version, addresses }
    }
}

/// What a peer has last named with a notice that we believed.
#[derive(Debug, Default)]
pub struct Successors(Option<ClientAddresses>);

impl Successors {
    /// The list is one peer's word. So it takes only our own address from our clients, and any later list overrides it.
    pub fn handle_heard(&mut self, heard: &Heard, named: Option<ClientAddresses>, agreement: &Agreement) {
        let (Heard::Removed, Some(ClientAddresses { version, mut addresses })) = (heard, named) else {
            return;
        };
        let own = agreement.members();
        for member in own.list.iter().filter(|member| member.id != agreement.me()) {
            if !addresses.contains(&member.client_address) {
                addresses.push(member.client_address.clone());
            }
        }
        if version > own.version && own.get(agreement.me()).is_some() {
            self.0 = Some(ClientAddresses { version: own.version + 1, addresses });
        }
    }

    pub fn beyond(&self, own: &Members) -> Option<&ClientAddresses> {
        self.0.as_ref().filter(|named| named.version > own.version)
    }
}
