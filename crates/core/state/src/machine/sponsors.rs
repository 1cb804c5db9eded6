//! The services that an admin of a prefix adds may be admins too. From cluster version 3 on, all that they add counts against
//! that first admin's quota of services: it is their *sponsor*. Otherwise each new name would bring a new quota.

use std::collections::BTreeMap;

use super::{Machine, Terms};
use crate::format::Rules;
use crate::rows::Row;
use crate::{Ledger, Outcome, Resource, Scope, ServiceName, Write, rights};

impl Machine {
    /// Who the services count for that this one adds. Nobody, if it is an admin of the whole log.
    fn sponsor_for<'a>(&'a self, writer: &'a ServiceName) -> Option<&'a ServiceName> {
        let above = self.sponsors.get(writer).filter(|_| self.quotas.is_default(writer, Resource::Services));
        (!self.runs_cluster(writer)).then_some(above.unwrap_or(writer))
    }

    pub(super) fn judge_sponsored<L: Ledger>(
        &self,
        writer: &ServiceName,
        writes: &[Write],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if rules < Rules::V0_3
            || !writes.iter().any(|write| write.key.as_deref().is_some_and(rights::is_rights_key))
        {
            return Ok(None);
        }
        let last_writes = BTreeMap::from_iter(writes.iter().filter_map(|write| {
            let key = write.key.as_deref()?;
            Some((rights::subject(key)?, (key, write.value.is_some())))
        }));
        if last_writes.is_empty() {
            return Ok(None);
        }
        let Some(sponsor) = self.sponsor_for(writer) else { return Ok(None) };
        let (mut added, mut removed) = (0, 0);
        for (service, (key, is_put)) in last_writes {
            added += u64::from(is_put && ledger.latest(key)?.is_none());
            removed += u64::from(!is_put && self.sponsors.get(&service) == Some(sponsor));
        }
        let used = self.sponsors.values().filter(|other| *other == sponsor).count() as u64;
        let limit = self.quota(&Scope::Service(sponsor.clone()))[Resource::Services];
        let refusal = Outcome::OverQuota { of_cluster: false, resource: Resource::Services, limit };
        Ok((added > removed && used + added - removed > limit).then_some(refusal))
    }

    /// A service keeps its sponsor until its rights are deleted, or written by an admin of the whole log.
    pub(super) fn note_sponsor(
        &mut self,
        service: &ServiceName,
        (existed, exists): (bool, bool),
        terms: Terms,
    ) {
        let sponsor = terms.writer.and_then(|writer| self.sponsor_for(writer)).filter(|_| exists).cloned();
        let has_changed = match sponsor {
            None => self.sponsors.remove(service).is_some(),
            Some(_) if existed || terms.rules < Rules::V0_3 => false,
            Some(sponsor) => self.sponsors.insert(service.clone(), sponsor).is_none(),
        };
        self.dirty.extend(has_changed.then(|| Row::Sponsor(service.clone())));
    }
}
