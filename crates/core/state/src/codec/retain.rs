//! A stream's retention.

use super::{RETAIN, RETAIN_IF_UNCHANGED, Reader, Writer};
use crate::{Malformed, Operation, Retention};

impl Writer {
    pub(super) fn retain(
        &mut self,
        prefix: &[u8],
        retention: Option<Retention>,
        seen: Option<u64>,
    ) -> &mut Self {
        match seen {
            None => self.number(RETAIN),
            Some(seen) => self.number(RETAIN_IF_UNCHANGED).number(seen),
        };
        self.string(prefix).optional_number(retention.map(|it| it.bytes));
        retention.iter().fold(self, |out, retention| out.optional_number(retention.age_ms))
    }
}

impl Reader<'_> {
    pub(super) fn retain(&mut self, seen: Option<u64>) -> Result<Operation, Malformed> {
        let (prefix, bytes) = (self.string()?, self.optional_number()?);
        let retention = bytes.map(|bytes| self.optional_number().map(|age_ms| Retention { bytes, age_ms }));
        let retention = retention.transpose()?;
        Retention::validate(&prefix, retention).map_err(|_| Malformed::Garbled)?;
        Ok(Operation::Retain { prefix, retention, seen })
    }
}
