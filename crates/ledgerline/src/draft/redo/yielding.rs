//! The commit of a transaction that drops its changes to the keys of blind changes that it missed.

use std::str::FromStr;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use ledgerline_commit::{Redo, Saved};
use ledgerline_format::{Cause, Change, Filter, IdSet, conflict};

use super::{Revised, Trail};
use crate::draft::Draft;
use crate::draft::commit::results;
use crate::view::Overlay;
use crate::{Commit, Error, Reason, Result, Table, TableId, invalid};

/// What a transaction does if it has missed a change to a key that it changes too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnConflict {
    /// It is refused.
    #[default]
    Refuse,
    /// If that was an upsert of whole rows or a delete by key, with no `since`, the transaction drops
    /// its own changes to the key and saves the rest. That is not serializable, so it is never the
    /// default. Choose it for a long job whose rows a stream may overrule.
    Yield,
}

impl FromStr for OnConflict {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "refuse" => Ok(Self::Refuse),
            "yield" => Ok(Self::Yield),
            _ => Err(invalid(format!(r#"on_conflict must be "refuse" or "yield", not {text:?}"#))),
        }
    }
}

impl Draft {
    /// One that may yield notes the keys of the rows that it takes away.
    pub fn on_conflict(self, on_conflict: OnConflict) -> Self {
        let trail =
            (on_conflict == OnConflict::Yield).then(|| Trail { causes: None, ..Trail::new() });
        Self { trail, on_conflict, ..self }
    }

    /// An overwrite, a `since` and a serializable read each ask to be refused.
    fn may_yield(&self) -> bool {
        let is_keyed = self.base.as_ref().is_some_and(|base| !base.definition.key.is_empty());
        let minds_more =
            self.since.is_some() || !self.replaces.is_empty() || !self.reads.lock().is_empty();
        self.on_conflict == OnConflict::Yield && self.operation.is_some() && is_keyed && !minds_more
    }

    /// Makes ready to take back any key. Its own rows are told by theirs.
    async fn revised(mut self) -> Result<Revised> {
        let files = std::mem::take(&mut Arc::make_mut(&mut self.overlay).added);
        self.add_files(files.into_iter().map(|live| live.file));
        let rows = self.overlay.next_row() - Overlay::FIRST_ID;
        let (mut own, mut causes) = (IdSet::new(), vec![Cause::Key(0); rows as usize]);
        own.insert_range(Overlay::FIRST_ID..Overlay::FIRST_ID + rows);
        let note = |keys: Vec<(u128, u64)>| {
            for (key, id) in keys {
                causes[(id - Overlay::FIRST_ID) as usize] = Cause::Key(key);
            }
        };
        self.peek().await?.keys_of_rows(own, &Filter::ALL, note).await?;
        let taken = self.trail.take().map(|trail| trail.taken).unwrap_or_default();
        let named = std::mem::take(&mut self.keys);
        Revised::begin(self, Trail { taken, named, causes: Some(causes) }).await
    }
}

/// Whether yielding may answer a refusal of these drafts.
pub fn may_answer(drafts: &[Draft], error: &Error) -> bool {
    let Error::Conflict { table, reason: Reason::SameKey, .. } = error else { return false };
    drafts.iter().any(|draft| draft.table.name() == table && draft.may_yield())
}

/// Commits drafts that are ready, and that have been refused once.
pub async fn commit(drafts: Vec<Draft>, refusal: Error) -> Result<Vec<(Table, Commit)>> {
    let (yielding, others): (Vec<_>, Vec<_>) = drafts.into_iter().partition(Draft::may_yield);
    let begin = async |draft: Draft| {
        let revised = draft.revised().await?;
        let mut whole = revised.as_it_stands();
        whole.keys.extend(revised.stored_claims());
        Result::<_>::Ok(Giving { first: whole.edit()?.change, revised, dropped: 0 })
    };
    let tables = try_join_all(Vec::from_iter(yielding.into_iter().map(begin))).await?;
    let writer = tables.first().ok_or(refusal.clone())?.revised.draft.table.lake.writer().clone();
    let mut work = Yielding { tables, others };
    let saved = writer.redo_after(&mut work, refusal).await?;
    let drafts = work.tables.iter().map(|it| it.revised.draft.clone()).chain(work.others);
    let mut commits = results(drafts.collect(), saved).await;
    for (table, (_, commit)) in work.tables.iter().zip(&mut commits) {
        table.revised.count(commit);
        commit.keys_dropped = if commit.replayed { 0 } else { table.dropped };
    }
    Ok(commits)
}

/// One table of the transaction.
struct Giving {
    revised: Revised,
    /// Its change as it was made, by which it conflicts with what it does not yield to.
    first: Option<Arc<Change>>,
    dropped: u64,
}

impl Giving {
    async fn pass(&mut self) -> Result<u64> {
        let backlog = self.revised.backlog(&|change| !change.operation.keeps_rows()).await?;
        for commit in &backlog.commits {
            if let Some(dropped) = self.revised.effects.yield_to(&commit.change) {
                self.dropped += dropped;
                continue;
            }
            let check = conflict::check(self.first.as_deref(), None, &commit.change);
            if let Some(reason) = check.unwrap_or(Some(Reason::SameKey)) {
                let table = self.revised.draft.table.name();
                return Err(Error::conflict(table, commit.mark.version, reason));
            }
        }
        self.revised.has_made_up_for(&backlog);
        Ok(backlog.weight)
    }
}

struct Yielding {
    tables: Vec<Giving>,
    others: Vec<Draft>,
}

impl Redo for Yielding {
    fn tables(&self) -> Vec<TableId> {
        self.tables.iter().map(|it| it.revised.draft.table.id).collect()
    }

    fn can_answer(&self, table: &str, reason: Reason) -> bool {
        reason.is_over_rows() && self.tables.iter().any(|it| it.revised.draft.table.name() == table)
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        let passes = Vec::from_iter(self.tables.iter_mut().map(Giving::pass));
        Box::pin(async move { Ok(try_join_all(passes).await?.into_iter().sum()) })
    }

    fn commit(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(async move {
            let own = Vec::from_iter(self.tables.iter().map(|it| it.revised.edit(lock, |_| {})));
            let own = try_join_all(own).await?.into_iter().map(Ok);
            let edits = own.chain(self.others.iter().map(Draft::edit)).collect::<Result<_>>()?;
            self.tables[0].revised.draft.table.lake.writer().commit(edits).await
        })
    }
}
