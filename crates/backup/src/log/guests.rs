//! What a copier may stage while it is a [guest](crate::descent::Standing::Guest).

use bytes::Bytes;
use ledgerline_bucket::{Creation, Hedging, Objects};
use ledgerline_format::backup::{Cleaning, staged_key};
use ledgerline_format::{
    Action, Definition, Error, LogId, Operation, Position, Record, Result, State, layout,
};

use super::{LogCopy, cleaning_after};

impl LogCopy {
    /// Fails if a guest would take something from the backup. Call it before that is staged.
    pub(super) fn check_may_take(&self) -> Result<()> {
        if !self.transfer.is_guest() || self.saved() == 0 {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "this round would delete, change or expire what the backup has of {}, but the backup was \
             made through another endpoint, so this may be a replica of its lake. If it is, back it \
             up to a new place. If it is that lake, try again after a backup through the other \
             endpoint, or pass --moved or moved=True once",
            layout::home(self.id)
        )))
    }
}

/// Stages a segment, unless another lake's is staged, which its copier may be about to save.
pub async fn stage_if_alike(
    backup: &Objects,
    log: LogId,
    position: Position,
    bytes: Bytes,
) -> Result<bool> {
    let [known, own] = [false, true].map(|by_guest| staged_key(log, position, by_guest));
    if backup.get(&known, None, Hedging::Idle).await?.is_some_and(|it| it.bytes != bytes) {
        return Ok(false);
    }
    while backup.create(&own, bytes.clone()).await? != Creation::Created {
        if let Some(found) = backup.get(&own, None, Hedging::Idle).await? {
            return Ok(found.bytes == bytes);
        }
    }
    Ok(true)
}

/// Whether a backup still has all its rows, columns, versions, pins and places after this record.
pub fn only_adds(record: &Record, state: &State) -> bool {
    // A drop is also a change in its table's log.
    let Record::Accepted { action, .. } = record else { return true };
    match action {
        Action::Change(change) => match change.operation {
            Operation::Create | Operation::Undrop | Operation::Compact | Operation::Resolve => true,
            Operation::Append | Operation::Import => {
                let definitions = state.table.definition.as_ref().zip(change.definition.as_ref());
                change.remove.is_empty()
                    && change.kill.is_none()
                    && change.by_key.is_none()
                    && definitions.is_none_or(|(now, next)| keeps_all_of(now, next))
            }
            _ => false,
        },
        Action::Fence(fence) => {
            fence.oldest <= state.fence.oldest && fence.checkpoint <= state.fence.checkpoint
        }
        Action::Swept(_) => cleaning_after(record, state) == Cleaning::Nothing,
        Action::Namespace(edit) => edit.from.is_none(),
        Action::Nothing
        | Action::Require(_)
        | Action::Checkpoint(_)
        | Action::Redate(_)
        | Action::Fill(_)
        | Action::Pin(_)
        | Action::NamePin(..)
        | Action::Claim { .. }
        | Action::Bar(_)
        | Action::Reserve(_) => true,
        _ => false,
    }
}

/// Whether a later definition has every field by its name, and every setting as it was.
fn keeps_all_of(now: &Definition, next: &Definition) -> bool {
    next.keeps_names_of(now.revision)
        && next.replaced_at == now.replaced_at
        && (next.retention, next.grace, next.isolation) == (now.retention, now.grace, now.isolation)
        && now.properties.iter().all(|(name, value)| next.properties.get(name) == Some(value))
}
