//! Upserts from other tables into one that the transaction does not read. Either their keys or their
//! sources must be unchanged, or they could undo half of a write to both.

use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;

use super::member::Member;
use super::{Transaction, commit_members};
use crate::alter::is_out_of_date;
use crate::draft::{self, Draft};
use crate::{
    Commit, Error, Isolation, NamedView, Result, Searched, Table, TableId, TableView, Target, Time,
    Version,
};

pub type Upserts = Mutex<Vec<Upsert>>;

#[derive(Debug)]
pub struct Upsert {
    /// Its table, as it was when the statement began.
    before: TableView,
    sources: Vec<Searched>,
    views: Vec<NamedView>,
}

impl Upsert {
    fn table_id(&self) -> TableId {
        self.before.table().id()
    }

    /// A version of its table from before any change of its sources, which may have been read long
    /// before the statement began.
    async fn since(&self) -> Result<Version> {
        let ends = try_join_all(Vec::from_iter(self.sources.iter().map(unchanged_until))).await?;
        let Some(time) =
            ends.into_iter().flatten().min().filter(|it| *it < self.before.timestamp())
        else {
            return Ok(self.before.version());
        };
        match self.before.table().view(Target::AsOf(time)).await {
            Err(Error::NotFound(_)) => Ok(0),
            then => then.map(|it| it.version()),
        }
    }

    fn is_refused_by(&self, error: &Error) -> bool {
        matches!(error, Error::Conflict { table, reason, .. }
            if reason.is_over_rows() && table == self.before.table().name())
    }
}

/// The last time at which a source is known to have had the rows that were read. None if it still has.
async fn unchanged_until(source: &Searched) -> Result<Option<Time>> {
    match source.first_change().await {
        Err(Error::NotFound(_) | Error::Expired(_)) => Ok(Some(source.view().timestamp())),
        first => Ok(first?.map(|it| Time(it.time.0 - 1))),
    }
}

impl Transaction {
    /// Says that it has upserted rows of these sources into a table, which was at `before` when it
    /// began to. The commit is refused if both a source and one of the keys have changed.
    pub fn note_upsert(&self, before: TableView, sources: Vec<Searched>, views: Vec<NamedView>) {
        // A serializable one is refused for its sources alone.
        if self.isolation != Isolation::Serializable {
            self.upserts.lock().push(Upsert { before, sources, views });
        }
    }

    /// Commits if the keys of those upserts are unchanged, or else if their sources are.
    pub(super) fn commit_minding_upserts(
        &self,
        mut members: Vec<Member>,
        views: Vec<Draft>,
    ) -> BoxFuture<'_, Result<Vec<(Table, Commit)>>> {
        Box::pin(async move {
            let mut upserts = std::mem::take(&mut *self.upserts.lock());
            upserts.retain(|upsert| {
                members
                    .iter()
                    .any(|it| it.draft.table_id() == upsert.table_id() && !it.draft.has_read())
            });
            if upserts.is_empty() {
                return commit_members(members, views).await;
            }
            let mut guarded = Vec::from_iter(members.iter().map(|it| it.draft.clone()));
            for upsert in &upserts {
                let since = Box::pin(upsert.since()).await?;
                for draft in guarded.iter_mut().filter(|it| it.table_id() == upsert.table_id()) {
                    draft.hold_keys_since(since);
                }
            }
            match draft::commit(guarded).await {
                Err(it) if is_out_of_date(&it) || upserts.iter().any(|u| u.is_refused_by(&it)) => {}
                result => return result,
            }
            for Upsert { sources, views, .. } in &upserts {
                self.lake.first_outdated(sources, views).await?.map_or(Ok(()), Err)?;
                for source in sources {
                    let id = source.table().id();
                    for member in members.iter_mut().filter(|it| it.draft.table_id() == id) {
                        member.draft.hold_rows(source.filters());
                    }
                }
            }
            let views = self.drafts_of(upserts.iter().flat_map(|it| &it.views));
            commit_members(members, views).await
        })
    }
}
