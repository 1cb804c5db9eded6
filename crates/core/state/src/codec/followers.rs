//! The command about the known followers, as bytes.

use super::{FOLLOWERS, Reader, Writer};
use crate::{FollowersCommand, Malformed};

impl Writer {
    pub(super) fn followers(&mut self, command: &FollowersCommand) -> &mut Self {
        [&command.heard, &command.forgotten].into_iter().fold(self.number(FOLLOWERS), |out, names| {
            names.iter().fold(out.number(names.len() as u64), |out, name| out.string(name))
        })
    }
}

impl Reader<'_> {
    pub(super) fn followers(&mut self) -> Result<FollowersCommand, Malformed> {
        Ok(FollowersCommand { heard: self.list(Self::string)?, forgotten: self.list(Self::string)? })
    }
}
