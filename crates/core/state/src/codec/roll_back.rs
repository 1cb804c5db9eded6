//! Rollbacks as bytes. Only the wish counts for the fingerprint.
//!
//! ```text
//! rollback  wish, GUARD | OVERTAKEN | PLANNED and a position, transaction
//! wish      keys, POSITION | TIME, number, seen?, holding?
//! ```

use super::{ROLL_BACK, Reader, Writer};
use crate::format::{Malformed, Rules};
use crate::{Operation, Past, RollBack, Stage};

const POSITION: u64 = 0;
const TIME: u64 = 1;

const GUARD: u64 = 0;
const OVERTAKEN: u64 = 1;
const PLANNED: u64 = 2;

impl Writer {
    pub(super) fn wish(&mut self, roll_back: &RollBack, holding: Option<u64>) -> &mut Self {
        self.number(ROLL_BACK).keys(&roll_back.keys);
        match roll_back.to {
            Past::Position(position) => self.number(POSITION).number(position),
            Past::TimeMs(ms) => self.number(TIME).number(ms),
        };
        self.optional_number(roll_back.seen).optional_number(holding)
    }

    pub(super) fn stage(&mut self, stage: Stage) -> &mut Self {
        match stage {
            Stage::Guard => self.number(GUARD),
            Stage::Overtaken => self.number(OVERTAKEN),
            Stage::Planned { unwritten_until } => self.number(PLANNED).number(unwritten_until),
        }
    }
}

impl Reader<'_> {
    pub(super) fn roll_back(&mut self, rules: Rules) -> Result<Operation, Malformed> {
        let keys = self.keys()?;
        let to = match self.number()? {
            POSITION => Past::Position(self.number()?),
            TIME => Past::TimeMs(self.number()?),
            number => return Err(Malformed::Unknown { what: "kind of past", number }),
        };
        let (seen, holding) = (self.optional_number()?, self.optional_number()?);
        let stage = match self.number()? {
            GUARD => Stage::Guard,
            OVERTAKEN => Stage::Overtaken,
            PLANNED => Stage::Planned { unwritten_until: self.number()? },
            number => return Err(Malformed::Unknown { what: "stage", number }),
        };
        let roll_back = Box::new(RollBack { keys, to, seen, stage });
        Ok(Operation::RollBack { roll_back, txn: self.txn(1, rules)?, holding })
    }
}
