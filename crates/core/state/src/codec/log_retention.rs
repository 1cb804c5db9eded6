//! The commands about the log's retention, as bytes.

use super::{OFFER_RETENTION, Reader, SET_RETENTION, Writer};
use crate::LogRetentionCommand::{self, Offer, Set};
use crate::Malformed;

impl Writer {
    pub(super) fn log_retention(&mut self, command: &LogRetentionCommand) -> &mut Self {
        match command {
            Offer { member, bytes, members } => {
                self.number(OFFER_RETENTION).number((*member).into()).number(*bytes);
                members.iter().fold(self.number(members.len() as u64), |out, id| out.number((*id).into()))
            }
            Set { bytes, changes } => self.number(SET_RETENTION).number(*bytes).number(*changes),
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
}
