//! Offsets that move with a draft's rows. The first such commit also takes up their feature.

use std::sync::Arc;

use ledgerline_commit::explain;
use ledgerline_data::evolve;
use ledgerline_format::feature::OFFSETS;
use ledgerline_format::{LONGEST_SOURCE, MOST_OFFSETS, Refusal};

use super::Draft;
use crate::{Definition, Error, Offsets, Operation, Reason, Result, invalid, writers};

impl Draft {
    pub fn move_offsets(&mut self, offsets: Offsets) -> Result<()> {
        writers::check_name(&offsets.writer)?;
        if !offsets.is_well_formed() {
            return Err(invalid(format!(
                "a commit moves up to {MOST_OFFSETS} offsets, whose sources have names of 1 to \
                 {LONGEST_SOURCE} bytes"
            )));
        }
        if self.offsets.is_some() {
            return Err(invalid("a transaction moves the offsets of a table in one call"));
        }
        self.offsets = Some(offsets);
        self.operation.get_or_insert(Operation::Append);
        Ok(())
    }

    /// Has its commit take up the feature, if it moves offsets and the table never had any.
    pub(super) async fn take_up_offsets(&mut self) -> Result<()> {
        let (writer, id) = (self.table.lake.writer(), self.table.id);
        self.upgrade = None;
        if self.offsets.is_none() || writer.definition(id).await?.has_feature(OFFSETS) {
            return Ok(());
        }
        let latest = match self.grown.as_ref().filter(|it| it.is_new()) {
            Some(grown) => grown.saved.clone(),
            None => writer.latest_definition(id).await?,
        };
        if !latest.has_feature(OFFSETS) {
            let list = |next: &mut Definition| {
                self.new_definition().iter().for_each(|grown| next.clone_from(grown));
                if self.offsets.is_some() && !next.has_feature(OFFSETS) {
                    next.writer_features.push(OFFSETS.to_owned());
                }
                Ok(())
            };
            self.upgrade = Some(Arc::new(evolve::revise(&latest, list)?));
        }
        Ok(())
    }

    /// Whether another definition came before the one with which it takes up the feature.
    pub(super) async fn lost_upgrade(&self, error: &Error) -> Result<bool> {
        let (Some(upgrade), Error::Conflict { table, reason: Reason::Definition, .. }) =
            (self.upgrade.as_ref().filter(|_| !self.grows()), error)
        else {
            return Ok(false);
        };
        let latest = self.table.lake.writer().latest_definition(self.table.id);
        Ok(table == self.table.name() && latest.await?.revision >= upgrade.revision)
    }

    /// The log has no word for this refusal that older readers would understand.
    pub(super) fn lacks_room(&self, error: &Error) -> Option<Error> {
        let name = self.table.name();
        (self.offsets.is_some() && *error == explain(name, Refusal::Malformed)).then(|| {
            invalid(format!(
                "{name:?} holds {MOST_OFFSETS} offsets at most: remove those that are no longer used"
            ))
        })
    }
}

/// Makes the drafts ready to be sent again, if one has lost the race to change its definition.
pub(super) async fn upgrade_again(drafts: &mut [Draft], error: &Error) -> Result<bool> {
    for draft in drafts {
        if draft.lost_upgrade(error).await? {
            return draft.take_up_offsets().await.map(|()| true);
        }
    }
    Ok(false)
}
