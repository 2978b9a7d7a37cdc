//! Making named subscribers' records agree with the places in their outputs (R20).

use ledgerline_commit::explain;
use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::{Action, Result, TableId, Time};

use super::Repair;

impl Repair {
    pub(super) async fn check_places(&mut self) -> Result<()> {
        let outputs = self.heads.iter().filter(|(_, head)| {
            !head.state.table.offsets.is_empty() || !head.state.queue.is_empty()
        });
        for output in Vec::from_iter(outputs.map(|(id, _)| *id)) {
            let table = &self.logs.settled(&self.logs.log(output)).await?.state.table;
            for key in table.places() {
                if let Some(reached) = table.reached(&key).filter(|it| *it != Reached::ENDED)
                    && self.heads.contains_key(&key.table)
                {
                    // An unsubscribe leaves no mark in a dropped table, nor does an older release's.
                    let is_in_use = table.exists() && reached.time.is_some();
                    self.check_place(output, key, reached, is_in_use).await?;
                }
            }
        }
        Ok(())
    }

    async fn check_place(
        &mut self,
        output: TableId,
        PlaceKey { table, name, id }: PlaceKey,
        mut reached: Reached,
        is_in_use: bool,
    ) -> Result<()> {
        let state = &self.logs.settled(&self.logs.log(table)).await?.state;
        let (from, version) = (state.table.subscribers.get(&name).copied(), reached.version);
        let is_forgotten = match from {
            None if is_in_use && version >= state.fence.oldest => true,
            Some(it) if it.id == id && it.output == Some(output) => false,
            Some(it) if it.id == id && it.version < version => true,
            _ => return Ok(()),
        };
        let (is_ahead, label) = (version > state.table.mark.version, self.label(table));
        let is_bare = is_ahead && reached.time.is_none();
        if is_bare {
            // No commit has this time, so none that is given the number passes for the lost one.
            reached.time = Some(Time::MIN);
        }
        let (output, follows) = (Some(output), Some(version));
        let to = Some(Subscriber { output, follows, ..Subscriber::at(id, reached) });
        if (is_forgotten || is_bare) && from != to && state.table.definition.is_some() {
            let edit = Box::new(SubscriberEdit { name: name.clone(), from, to });
            let outcome = self.writer.record(table.into(), Action::Subscriber(edit)).await?;
            outcome.map_err(|refusal| explain(&label, refusal))?;
            self.did(format!("{label} now records the place of its subscriber {name:?}"));
        }
        if is_ahead && state.table.exists() {
            self.left(format!(
                "the subscriber {name:?} was done with version {version}, which {label} has lost: \
                 unsubscribe it, and say where it is to begin again"
            ));
        }
        Ok(())
    }
}
