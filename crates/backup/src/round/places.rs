//! What subscribers' places in staged outputs need of the tables that they follow. No I/O.
//!
//! Committers' clocks differ, so a cut by time alone may have a place without the commit that it names.

use ledgerline_format::place::Reached;
use ledgerline_format::{Action, LogId};

use super::Copier;
use crate::cut::Cut;

/// A place that is ahead of the staged copy of the table that it follows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ahead {
    pub source: LogId,
    subscriber: u64,
    /// None if that copy lacks only the record of the subscriber.
    pub reached: Option<Reached>,
    /// False if the commit may be in that copy's queue.
    pub is_certain: bool,
}

impl Copier {
    pub(super) fn places_ahead(&self, cut: &Cut) -> Vec<Ahead> {
        let mut ahead = Vec::new();
        for output in self.logs.values().filter(|it| it.state().position > it.saved()) {
            let mut table = output.state().table.clone();
            for entry in output.state().queue.iter().filter(|it| cut.may_commit(it)) {
                if let Action::Change(change) = &entry.action {
                    change.offsets.iter().for_each(|offsets| table.move_offsets(offsets));
                }
            }
            for key in table.places() {
                let source = self.logs.get(&key.table.into()).filter(|it| !it.is_gone());
                let reached = table.reached(&key).filter(|it| *it != Reached::ENDED);
                let Some((source, reached)) = source.zip(reached) else { continue };
                let (state, latest) = (source.state(), source.state().table.mark.version);
                let record = state.table.subscribers.get(&key.name).filter(|it| it.id == key.id);
                let is_certain = record.and_then(|it| it.output).map(LogId::from)
                    != Some(output.id)
                    || reached.version > latest + state.queue.len() as u64;
                let reached = Some(reached).filter(|it| it.version > latest);
                if is_certain || reached.is_some() {
                    ahead.push(Ahead {
                        source: source.id,
                        subscriber: key.id,
                        reached,
                        is_certain,
                    });
                }
            }
        }
        ahead
    }
}
