//! Offsets that move with a draft's rows.

use ledgerline_commit::explain;
use ledgerline_format::{LONGEST_SOURCE, MOST_OFFSETS, Refusal};

use super::Draft;
use crate::{Error, Offsets, Operation, Result, invalid, writers};

impl Draft {
    pub fn move_offsets(&mut self, offsets: Offsets) -> Result<()> {
        writers::check_name(&offsets.writer)?;
        if !offsets.is_well_formed() {
            return Err(invalid(format!(
                "a commit moves up to {MOST_OFFSETS} offsets, whose sources have names of 1 to \
                 {LONGEST_SOURCE} bytes"
            )));
        }
        if self.effect.offsets.is_some() {
            return Err(invalid("a transaction moves the offsets of a table in one call"));
        }
        self.effect.offsets = Some(offsets);
        self.effect.operation.get_or_insert(Operation::Append);
        Ok(())
    }

    /// The log has no word of its own for this refusal.
    pub(super) fn lacks_room(&self, error: &Error) -> Option<Error> {
        let name = self.table.name();
        (self.effect.offsets.is_some() && *error == explain(name, Refusal::Malformed)).then(|| {
            invalid(format!(
                "{name:?} holds {MOST_OFFSETS} offsets at most: remove those that are no longer used"
            ))
        })
    }
}
