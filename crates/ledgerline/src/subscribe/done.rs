//! Saying that changes are dealt with: at once, or together with a transaction's writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::Mark;
use ledgerline_format::subscriber::WRITER;
use tokio::sync::MutexGuard;

use super::named::{Done, Named};
use crate::{Changes, Commit, Error, Offsets, Result, Table, TableId, Transaction, invalid};

/// A subscriber, the first changes that a transaction is done with, and the last commit.
type Saving<'a> = (MutexGuard<'a, Named>, &'a Done, Mark);

impl Changes {
    /// Saves its named subscriber's place as just past these changes. It makes no version, unless
    /// [a transaction](Self::done_with) has put that place in a table.
    ///
    /// It conflicts if another process has moved that place.
    pub async fn done(&self) -> Result<()> {
        let done = self.subscriber()?;
        let mut named = done.named.lock().await;
        named.check_promises(std::slice::from_ref(&done))?;
        named.allow_skipped(&done);
        let lake = named.table().lake.clone();
        Box::pin(named.save(&lake, done.through)).await
    }

    /// Has a transaction save that place with its writes, or not at all. Call it at any time before
    /// the commit, which conflicts if these changes are done already, by this process or by another.
    /// So it does if it repeats a named writer's batch, since it would then save none of its writes.
    ///
    /// If that transaction is not saved, no later changes can be done until these are.
    ///
    /// The place lies in a table that the name's first such transaction wrote. Each later save makes
    /// a version there too.
    pub fn done_with(&self, transaction: &Transaction) -> Result<()> {
        let done = self.subscriber()?;
        done.promised.lock().insert(done.through.version);
        transaction.note_done(done)
    }

    fn subscriber(&self) -> Result<Done> {
        let unnamed =
            || invalid("only changes that come from a subscription with a name can be done");
        self.done.clone().ok_or_else(unnamed)
    }
}

impl Transaction {
    /// Commits with these subscribers' places.
    pub(crate) async fn commit_with(&self, mut done: Vec<Done>) -> Result<Vec<(Table, Commit)>> {
        // In one order, so that two transactions cannot wait for each other.
        done.sort_by_key(|it| (Arc::as_ptr(&it.named).addr(), it.through.version));
        let (mut subscribers, mut names) = (Vec::new(), BTreeSet::new());
        for all in done.chunk_by(|a, b| Arc::ptr_eq(&a.named, &b.named)) {
            let (first, through) = (&all[0], all[all.len() - 1].through);
            let mut named = first.named.lock().await;
            if named.table().lake.address() != self.lake().address() {
                return Err(invalid("a transaction cannot span two lakes"));
            }
            if !names.insert((named.table().id, named.name().to_owned())) {
                return Err(invalid("a transaction takes one subscription for each name"));
            }
            named.check_promises(all)?;
            named.allow_skipped(first);
            subscribers.push((named, first, through));
        }
        let written = self.written().await;
        let preferred = match written.first() {
            Some(first) => Some(*first),
            None => output_if_all_have_one(&mut subscribers).await?,
        };
        let Some(preferred) = preferred else {
            let commits = self.commit_tables().await?;
            return self.save_in_turn(&mut subscribers).await.map(|()| commits);
        };
        let preferred = &self.lake().table_by_id(preferred, &preferred.to_string());
        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (named, first, through) in &mut subscribers {
            let (output, offsets) = named.moves(first, *through, preferred).await?;
            outputs.entry(output).or_default().extend(offsets.moves);
        }
        for (output, moves) in outputs {
            self.move_places(output, Offsets { writer: WRITER.to_owned(), moves }).await?;
        }
        let mut commits = self.commit_tables().await?;
        for (named, _, through) in &mut subscribers {
            // A repeat saves nothing, and its first copy may have been made of other changes.
            if commits.iter().any(|(_, commit)| commit.replayed) {
                return Err(named.outrun());
            }
            named.note_moved(*through);
        }
        commits.retain(|(table, _)| written.contains(&table.id));
        Ok(commits)
    }

    /// Records belong to no transaction, so a failure after the first must not say that none is saved.
    async fn save_in_turn(&self, subscribers: &mut [Saving<'_>]) -> Result<()> {
        for (saved, (named, _, through)) in subscribers.iter_mut().enumerate() {
            Box::pin(named.save(self.lake(), *through)).await.map_err(|error| match saved {
                0 => error,
                _ => Error::Indeterminate(format!(
                    "a transaction with no writes has saved only some of its subscribers' places: \
                     subscribe again ({error})"
                )),
            })?;
        }
        Ok(())
    }

    pub(super) async fn move_places(&self, output: TableId, offsets: Offsets) -> Result<()> {
        let table = self.join(&self.lake().table_by_id(output, &output.to_string()))?;
        table.move_offsets(offsets).await
    }
}

/// For a transaction with no writes, leaves only the places that have to move. If those are several,
/// it fails unless each can, and gives an output if one commit can move them all.
async fn output_if_all_have_one(subscribers: &mut Vec<Saving<'_>>) -> Result<Option<TableId>> {
    subscribers.retain(|(named, _, through)| named.version() < through.version);
    if subscribers.len() < 2 {
        return Ok(None);
    }
    let mut outputs = Vec::new();
    for (named, ..) in subscribers {
        outputs.push(named.output().await?);
    }
    Ok(outputs.into_iter().reduce(Option::and).flatten())
}
