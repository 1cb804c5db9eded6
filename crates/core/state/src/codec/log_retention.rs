//! The commands about the log's retention, as bytes.

use super::{OFFER_RETENTION, Reader, SET_RETENTION, SET_RETENTION_BY, Writer};
use crate::LogRetentionCommand::{self, Offer, Set, SetBy};
use crate::Malformed;

impl Writer {
    pub(super) fn log_retention(&mut self, command: &LogRetentionCommand) -> &mut Self {
        match command {
            Offer { member, bytes, members } => {
                self.number(OFFER_RETENTION).number((*member).into()).number(*bytes);
                members.iter().fold(self.number(members.len() as u64), |out, id| out.number((*id).into()))
            }
            Set { bytes, changes } => self.number(SET_RETENTION).number(*bytes).number(*changes),
            SetBy { bytes, changes, by_ms } => {
                self.number(SET_RETENTION_BY).number(bytes.unwrap_or(0)).number(*changes).number(*by_ms)
            }
        }
    }
}

impl Reader<'_> {
    pub(super) fn offer_of_retention(&mut self) -> Result<LogRetentionCommand, Malformed> {
        Ok(Offer {
            member: self.small_number()?,
            bytes: self.number()?,
            members: self.list(Self::small_number)?,
        })
    }

    pub(super) fn change_of_retention(&mut self) -> Result<LogRetentionCommand, Malformed> {
        Ok(Set { bytes: self.number()?, changes: self.number()? })
    }

    pub(super) fn timely_change_of_retention(&mut self) -> Result<LogRetentionCommand, Malformed> {
        let bytes = Some(self.number()?).filter(|bytes| *bytes > 0);
        Ok(SetBy { bytes, changes: self.number()?, by_ms: self.number()? })
    }
}
