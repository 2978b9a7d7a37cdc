//! Recovering the pins and namespaces of a gap in the lake log from the checkpoints after it.

use std::collections::BTreeSet;

use ledgerline_format::{Action, Catalog, NamespaceEdit, Record, RequestId, Result, Segment, Time};

use super::Repair;
use super::gaps::Gap;

impl Repair {
    /// Adds records to the fillers, so that a reader gets the same pins and namespaces whether it
    /// replays those or begins at a later checkpoint.
    pub(super) async fn recover_catalog(&self, gap: &Gap, fillers: &mut [Segment]) -> Result<()> {
        let mut state = gap.before.clone();
        for checkpoint in gap.later_checkpoints() {
            let root = gap.log.root(checkpoint).await?.ok_or_else(|| gap.refusal())?;
            let covered = state.position + 1..=checkpoint.position;
            if let Some(filler) = fillers.iter_mut().rfind(|it| covered.contains(&it.position)) {
                for segment in gap.rest.range(covered).filter_map(|(_, it)| it.as_ref()) {
                    state.apply(segment, &mut Vec::new());
                }
                for action in edits(&state.catalog, &root.state.catalog) {
                    // Behind any fence, or a backup would expect the later roots to remember it.
                    let id = RequestId { stamp: Time::default(), ..self.writer.new_txn().request };
                    filler.records.push(Record::Accepted { id, action, part: None, time: None });
                }
            }
            state = root.state;
        }
        Ok(())
    }
}

/// What turns one catalog's pins and namespaces into another's.
fn edits(old: &Catalog, new: &Catalog) -> Vec<Action> {
    let forgotten = old.pins.iter().filter(|(name, _)| !new.pins.contains_key(*name));
    let forgotten = forgotten.map(|(name, pin)| Action::ForgetPin(name.clone(), pin.id));
    let named = new.pins.iter().filter(|(name, pin)| old.pins.get(*name) != Some(pin));
    let named = named.map(|(name, pin)| Action::NamePin(name.clone(), Box::new(pin.clone())));
    let namespaces = BTreeSet::from_iter(old.namespaces.keys().chain(new.namespaces.keys()));
    let edited = namespaces.into_iter().filter_map(|name| {
        let [from, to] = [old, new].map(|it| it.namespaces.get(name).cloned());
        (from != to).then(|| Action::Namespace(NamespaceEdit { name: name.clone(), from, to }))
    });
    forgotten.chain(named).chain(edited).collect()
}
