//! Saying that changes are dealt with: at once, or together with a transaction's writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::subscriber::WRITER;

use super::named::Done;
use crate::{Changes, Commit, Offsets, Result, Table, TableId, Transaction, invalid};

impl Changes {
    /// Saves its named subscriber's place as just past these changes. It makes no version, unless
    /// [a transaction](Self::done_with) has put that place in a table.
    ///
    /// It conflicts if another process has moved that place.
    pub async fn done(&self) -> Result<()> {
        let done = self.subscriber()?;
        let mut named = done.named.lock().await;
        named.allow_skipped(&done);
        let lake = named.table().lake.clone();
        Box::pin(named.save(&lake, done.through)).await
    }

    /// Has a transaction save that place with its writes, or not at all. Call it at any time before
    /// the commit, which conflicts if these changes are done already, by this process or by another.
    /// So it does if it repeats a named writer's batch, since it would then save none of its writes.
    ///
    /// The place lies in a table that the name's first such transaction wrote. Each later save makes
    /// a version there too.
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
        // In one order, so that two transactions cannot wait for each other.
        done.sort_by_key(|it| (Arc::as_ptr(&it.named).addr(), it.through.version));
        let mut subscribers = Vec::new();
        for all in done.chunk_by(|a, b| Arc::ptr_eq(&a.named, &b.named)) {
            let (first, through) = (&all[0], all[all.len() - 1].through);
            let mut named = first.named.lock().await;
            if named.table().lake.address() != self.lake().address() {
                return Err(invalid("a transaction cannot span two lakes"));
            }
            named.allow_skipped(first);
            subscribers.push((named, first, through));
        }
        let written = self.written().await;
        let Some(&preferred) = written.first() else {
            let commits = self.commit_tables().await?;
            for (named, _, through) in &mut subscribers {
                Box::pin(named.save(self.lake(), *through)).await?;
            }
            return Ok(commits);
        };
        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (named, first, through) in &mut subscribers {
            let (output, offsets) = named.moves(first, *through, preferred).await?;
            let all = outputs.entry(output).or_default();
            if offsets.moves.into_iter().any(|(source, it)| all.insert(source, it).is_some()) {
                return Err(invalid("a transaction takes one subscription for each name"));
            }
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

    pub(super) async fn move_places(&self, output: TableId, offsets: Offsets) -> Result<()> {
        let table = self.join(&self.lake().table_by_id(output, &output.to_string()))?;
        table.move_offsets(offsets).await
    }
}
