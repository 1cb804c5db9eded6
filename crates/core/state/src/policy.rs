//! The keys among the rights, of every kind: services' own rules, roles, identities and revocations.

use std::borrow::Cow;
use std::sync::Arc;

use crate::rights::{ByService, is_rights_key, subject};
use crate::roles::{self, Roles};
use crate::{Invalid, Rights, ServiceName, identities};

/// Whether the key holds a role, an authority or the rules for identities. Those come with cluster version 4, and only an admin
/// of the whole log may write them.
pub(crate) fn is_policy_key(key: &[u8]) -> bool {
    is_rights_key(key) && (roles::beginning(key).is_some() || identities::is_identity_key(key))
}

/// Checks what is written to a key among the rights. `None` is a delete.
pub(crate) fn validate(key: &[u8], value: Option<&[u8]>) -> Result<(), Invalid> {
    let text = value.unwrap_or_default();
    if key == crate::REVOKED_KEY.as_bytes() {
        crate::revoked_in(text).map(drop)
    } else if identities::is_identity_key(key) {
        value.map_or(Ok(()), |text| identities::validate(key, text))
    } else if roles::beginning(key).is_some() {
        roles::parse(text).map(drop)
    } else {
        subject(key).ok_or(Invalid::Malformed(ServiceName::RULE))?;
        Rights::parse(text).map(drop)
    }
}

/// Whether a change of this key may take a certificate's standing away.
pub fn judges_certificates(key: &[u8]) -> bool {
    is_rights_key(key) && (key == crate::REVOKED_KEY.as_bytes() || identities::is_identity_key(key))
}

/// Every service's rights. Clones share the table until one of them changes it.
#[derive(Clone, Debug)]
pub(crate) struct AllRights {
    pub granted: Arc<ByService<Rights>>,
    pub roles: Roles,
    root: Rights,
    none: Rights,
}

impl Default for AllRights {
    fn default() -> Self {
        Self {
            granted: Arc::default(),
            roles: Roles::default(),
            root: Rights::all(),
            none: Rights::default(),
        }
    }
}

impl AllRights {
    pub fn of(&self, service: &ServiceName) -> Cow<'_, Rights> {
        match service.is_root() {
            true => Cow::Borrowed(&self.root),
            false if self.roles.rules.is_empty() => Cow::Borrowed(self.own_of(service)),
            false => Cow::Owned(self.roles.join(service, self.own_of(service).clone())),
        }
    }

    /// Without those of its roles.
    pub fn own_of(&self, service: &ServiceName) -> &Rights {
        self.granted.get(service).unwrap_or(&self.none)
    }
}
