//! Reading a version that only a pin keeps.

use std::sync::Arc;

use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Definition, Error, LogId, Mark, Pin, Pinned, Result, TableId, Version, codec,
};

use super::{Head, Target, View};
use crate::{Base, Log, Logs};

/// The pin on a version that the log no longer offers.
pub(super) fn only_pin(head: &Head, target: Target) -> Option<&Pin> {
    let Target::Version(version) = target else { return None };
    let table = &head.state.table;
    // The floor was read after the state, so it may follow from a fence that the state lacks.
    let floor = head.floors.checkpoint().map_or(0, |floor| floor.mark.version);
    table.pin_on(version).filter(|_| version < head.state.fence.oldest.max(floor) || table.dropped)
}

impl Logs {
    /// A version that the pin `id` is likely to hold, which saves a search of the history.
    ///
    /// The view's base has that pin only if it was in force after this call began.
    pub async fn view_pinned(&self, table: TableId, version: Version, id: u64) -> Result<View> {
        let log = self.log(table);
        let pin_in = |head: &Head| {
            head.state.table.pins.get(&id).filter(|pin| pin.mark.version == version).cloned()
        };
        let open = async |pin: Option<Pin>| {
            let pin = pin?;
            let Some(remote) = self.remote() else { return self.pinned(&log, &pin).await.ok() };
            let last = log.bases.lock().pinned.clone().filter(|it| it.pin.as_ref() == Some(&pin));
            if let Some(base) = last {
                return Some(self.view_on(table, pin.mark, base.definition.clone()?, base));
            }
            let view = match remote.get(table, pin.snapshot).await {
                Some(bytes) => self.view_of(&log, &pin, codec::decode(&bytes).ok()?).ok(),
                None => self.pinned(&log, &pin).await.ok(),
            };
            view.inspect(|view| log.bases.lock().pinned = Some(view.base.clone()))
        };
        let (early, skimmed) = futures::join!(
            open(log.last_seen().as_deref().and_then(pin_in)),
            self.skim(&log, None)
        );
        let view = match (pin_in(&*skimmed?), early) {
            (Some(_), Some(early)) => Some(early),
            (pin, _) => open(pin).await,
        };
        match view {
            Some(view) => Ok(view),
            None => self.view(table, Target::Version(version)).await,
        }
    }

    /// The version that a pin holds. It needs no segment and no checkpoint.
    pub async fn pinned(&self, log: &Log, pin: &Pin) -> Result<View> {
        let key = layout::file(log.id, Area::Checkpoints, pin.snapshot);
        self.view_of(log, pin, self.objects().read_named(&key).await?)
    }

    fn view_of(&self, log: &Log, pin: &Pin, snapshot: Pinned) -> Result<View> {
        let Pinned { table, mark, definition, manifest } = snapshot;
        if LogId::Table(table) != log.id || mark != pin.mark {
            let key = layout::file(log.id, Area::Checkpoints, pin.snapshot);
            return Err(Error::corrupt(&key, "it is the snapshot of another pin"));
        }
        definition.check_readable()?;
        let base = Arc::new(Base {
            manifest,
            definition: Some(definition.clone()),
            pin: Some(pin.clone()),
            ..Base::default()
        });
        Ok(self.view_on(table, mark, definition, base))
    }

    fn view_on(
        &self,
        table: TableId,
        mark: Mark,
        definition: Arc<Definition>,
        base: Arc<Base>,
    ) -> View {
        let (tail, reach) = Default::default();
        View { logs: self.clone(), table, mark, definition, base, tail, reach }
    }
}
