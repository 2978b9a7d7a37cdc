//! Saying that changes are dealt with: at once, or together with a transaction's writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::subscriber::WRITER;

use super::named::Done;
use crate::{Changes, Commit, Offsets, Result, Table, Transaction, invalid};

impl Changes {
    /// Saves its named subscriber's place as just past these changes. It makes no version.
    ///
    /// It conflicts if another process has moved that place.
    pub async fn done(&self) -> Result<()> {
        self.subscriber()?.save().await
    }

    /// Has a transaction save that place with its writes, or not at all. Call it at any time before
    /// the commit, which conflicts if these changes are done already, by this process or by another.
    ///
    /// The place lies in a table that the name's first such transaction wrote. Each later one makes
    /// a version there too, unless it writes nothing at all.
    pub fn done_with(&self, transaction: &Transaction) -> Result<()> {
        transaction.note_done(self.subscriber()?)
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
        // The last of each, and in one order, so that two transactions cannot wait for each other.
        done.sort_by_key(|it| (Arc::as_ptr(&it.named).addr(), std::cmp::Reverse(it.through)));
        done.dedup_by(|a, b| Arc::ptr_eq(&a.named, &b.named));
        let (written, mut subscribers) = (self.written().await, Vec::new());
        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for done in &done {
            let mut named = done.lock().await;
            if named.table().lake.address() != self.lake().address() {
                return Err(invalid("a transaction cannot span two lakes"));
            }
            if !written.is_empty() {
                let (output, moves) = named.moves(done.through, &written).await?;
                let all = outputs.entry(output).or_default();
                if moves.into_iter().any(|(source, it)| all.insert(source, it).is_some()) {
                    return Err(invalid("a transaction takes one subscription for each name"));
                }
            }
            subscribers.push(named);
        }
        for (output, moves) in outputs {
            let table = self.join(&self.lake().table_by_id(output, &output.to_string()))?;
            table.move_offsets(Offsets { writer: WRITER.to_owned(), moves }).await?;
        }
        let mut commits = self.commit_tables().await?;
        // A named writer's repeat saves nothing, but its first copy has saved the writes.
        let has_moved = commits.first().is_some_and(|(_, commit)| !commit.replayed);
        for (mut named, done) in subscribers.into_iter().zip(&done) {
            match has_moved {
                true => named.note_moved(done.through),
                false => named.save(done.through).await?,
            }
        }
        commits.retain(|(table, _)| written.contains(&table.id));
        Ok(commits)
    }
}
