//! Making named subscribers' records agree with the places in their outputs (R20).

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ledgerline_commit::explain;
use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::{Action, Commit, Error, Operation, Record, Result, TableId, Time};
use ledgerline_log::{Head, Output, Run, Standing};

use super::Repair;

/// A place that an output holds, whether or not it is still anyone's.
struct Held {
    output: TableId,
    key: PlaceKey,
    reached: Reached,
    /// Whether an unsubscribe of this release would have ended it there.
    is_in_use: bool,
}

impl Repair {
    pub(super) async fn check_places(&mut self) -> Result<()> {
        let involved = self.heads.iter().filter(|(_, head)| {
            let (table, queue) = (&head.state.table, &head.state.queue);
            !(table.offsets.is_empty() && table.subscribers.is_empty() && queue.is_empty())
        });
        let mut sources = BTreeMap::from_iter(involved.map(|(id, _)| (*id, Vec::new())));
        for output in Vec::from_iter(sources.keys().copied()) {
            let table = &self.logs.settled(&self.logs.log(output)).await?.state.table;
            for key in table.places().into_iter().filter(|it| self.heads.contains_key(&it.table)) {
                let Some(reached) = table.reached(&key) else { continue };
                let is_in_use = table.exists() && reached.time.is_some();
                sources.entry(key.table).or_default().push(Held {
                    output,
                    key,
                    reached,
                    is_in_use,
                });
            }
        }
        for (table, held) in sources {
            self.restore_records(table, held).await?;
            self.report_shut_out(table).await?;
        }
        Ok(())
    }

    async fn restore_records(&mut self, table: TableId, mut held: Vec<Held>) -> Result<()> {
        // If a name's lost records are those of several subscribers, the last restored stays.
        held.sort_by_key(|it| (it.reached != Reached::ENDED, it.is_in_use, it.reached));
        let (mut logged, mut restored) = (None, BTreeSet::new());
        for Held { output, key: PlaceKey { name, id, .. }, mut reached, is_in_use } in held {
            let head = self.logs.settled(&self.logs.log(table)).await?;
            let (state, version) = (&head.state, reached.version);
            let from = state.table.subscribers.get(&name).copied();
            let (is_own, is_ended) =
                (from.is_some_and(|it| it.id == id), reached == Reached::ENDED);
            let is_bare = version > state.table.mark.version && reached.time.is_none();
            let disagrees = match from {
                None => !is_ended,
                Some(it) if is_ended => !is_own && self.was_succeeded(table, &name, it).await?,
                Some(it) if is_own && it.output == Some(output) => is_bare,
                Some(it) if is_own => it.version < version,
                Some(it) => is_in_use || restored.contains(&it.id),
            };
            if !disagrees || state.table.definition.is_none() {
                continue;
            }
            if !is_own
                && !is_ended
                && self.may_have_left(table, &head, id, reached, &mut logged).await?
            {
                continue;
            }
            if is_bare {
                // No commit has this time, so none that is given the number passes for the lost one.
                reached.time = Some(Time::MIN);
            }
            let (output, follows) = (Some(output), Some(version));
            let to =
                (!is_ended).then(|| Subscriber { output, follows, ..Subscriber::at(id, reached) });
            if from != to {
                self.restore_record(table, SubscriberEdit::new(name, from, to)).await?;
                restored.extend((!is_own).then_some(id));
            }
        }
        Ok(())
    }

    /// Whether a successor has removed this record's offset from its output.
    async fn was_succeeded(&self, table: TableId, name: &str, record: Subscriber) -> Result<bool> {
        let place = self.logs.place(table, name, record).await?;
        let (Some(output), Output::Live(head) | Output::Dropped(head), None) =
            (record.output, &place.output, place.offset())
        else {
            return Ok(false);
        };
        let (source, mut is_removed) = (place.key.source(), false);
        let removes = |Commit { change, .. }: &Commit| {
            let moved = change.offsets.as_ref().and_then(|it| it.moves.get(&source));
            change.operation != Operation::Undrop && moved.is_some_and(|it| it.to.is_none())
        };
        self.replay_retained(output, head, |run| is_removed |= run.commits.iter().any(removes))
            .await?;
        // The log may have yet to note the verdicts on its last commits.
        Ok(is_removed || head.tail.commits().iter().any(removes))
    }

    /// Whether a subscriber that has no record may have been unsubscribed. Only the log can tell that
    /// from a loss, since not every unsubscribe leaves a mark in the output.
    async fn may_have_left(
        &self,
        table: TableId,
        head: &Head,
        id: u64,
        reached: Reached,
        logged: &mut Option<BTreeSet<u64>>,
    ) -> Result<bool> {
        let floor = head.floors.checkpoint();
        let is_trimmed = floor.is_some_and(|it| it.mark.version >= reached.version);
        if is_trimmed || reached.version < head.state.fence.oldest {
            return Ok(true);
        }
        let logged = match logged {
            Some(logged) => logged,
            None => logged.insert(self.logged_subscribers(table, head).await?),
        };
        Ok(logged.contains(&id))
    }

    /// The ids of the subscribers whose records the log has changed or removed since its floor.
    async fn logged_subscribers(&self, table: TableId, head: &Head) -> Result<BTreeSet<u64>> {
        let mut ids = BTreeSet::new();
        let note = |run: Run| {
            for record in run.segments.iter().flat_map(|segment| &segment.records) {
                if let Record::Accepted { action: Action::Subscriber(edit), .. } = record {
                    ids.extend(edit.from.map(|it| it.id));
                }
            }
        };
        self.replay_retained(table, head, note).await.map(|()| ids)
    }

    async fn replay_retained(
        &self,
        table: TableId,
        head: &Head,
        mut visit: impl FnMut(Run),
    ) -> Result<()> {
        let mut replay = self.logs.log(table).replay(head, head.floors.checkpoint());
        while let Some(run) = replay.next().await? {
            visit(run);
        }
        Ok(())
    }

    async fn restore_record(&mut self, table: TableId, edit: SubscriberEdit) -> Result<()> {
        let (label, name) = (self.label(table), &edit.name);
        let done = match edit.to {
            Some(_) => format!("{label} now records the place of its subscriber {name:?}"),
            None => format!("{label} has again forgotten {name:?}, which was unsubscribed"),
        };
        let outcome = self.writer.record(table.into(), edit.into()).await?;
        outcome.map_err(|refusal| explain(&label, refusal))?;
        self.did(done);
        Ok(())
    }

    /// Whether a table lacks the commit at a place, though another may have its number.
    async fn has_lost(&self, table: TableId, head: &Head, reached: Reached) -> Result<bool> {
        let Reached { version, time } = reached;
        if version > head.state.table.mark.version {
            return Ok(true);
        }
        let Some(time) = time.filter(|_| version > head.state.fence.oldest) else {
            return Ok(false);
        };
        match self.logs.log(table).commits(head, version..=version).try_concat().await {
            Err(Error::Expired(_)) => Ok(false),
            commits => Ok(commits?.iter().any(|commit| commit.mark.time != time)),
        }
    }

    /// Names the subscribers that cannot go on.
    async fn report_shut_out(&mut self, table: TableId) -> Result<()> {
        let (head, label) = (self.logs.settled(&self.logs.log(table)).await?, self.label(table));
        let source = &head.state.table;
        for (name, record) in source.subscribers.iter().filter(|_| source.exists()) {
            // The gap may have held its first record, so that only its output knew of it.
            if let Some(refusal) = self.renumbered.get(&table) {
                return Err(refusal.clone());
            }
            let place = self.logs.place(table, name, *record).await?;
            let why = match (place.standing(), place.offset()) {
                (Standing::At(reached), _) if self.has_lost(table, &head, reached).await? => {
                    format!("was done with version {}, which {label} has lost", reached.version)
                }
                (Standing::At(_) | Standing::Ended, _) => continue,
                // A restore has stopped it, and `resume` takes it back.
                (Standing::Lost, _) if place.stopped().is_some() => continue,
                (Standing::Lost, _) if matches!(place.output, Output::Gone) => {
                    format!("of {label} had its place in an output that is gone")
                }
                (Standing::Lost, Some(Reached { version, .. })) => format!(
                    "of {label} has lost its batches after version {version} with the end of its output"
                ),
                (Standing::Lost, None) => {
                    format!("of {label} has lost all the batches that its output had")
                }
            };
            let loser =
                record.output.filter(|_| place.standing() == Standing::Lost).unwrap_or(table);
            self.strand(loser, &subscriber_id(record.id), format!(
                "the subscriber {name:?} {why}: unsubscribe it, and say where it is to begin again"
            ));
        }
        Ok(())
    }
}

/// What a user names a subscriber by.
pub fn subscriber_id(id: u64) -> String {
    format!("subscriber-{id:016x}")
}
