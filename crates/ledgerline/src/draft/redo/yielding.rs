//! The commit of a transaction that drops its changes to the keys of blind changes that it missed.

use std::slice::from_mut;
use std::str::FromStr;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use itertools::{Itertools, izip};
use ledgerline_commit::{Edit, Redo, Saved};
use ledgerline_format::{Basis, Cause, Change, Filter, IdSet, KeySet, RequestId, conflict};

use super::others::{Followed, Rival, Rivals, come_before, may_have_condition};
use super::{Revised, Trail};
use crate::alter::is_out_of_date;
use crate::draft::Draft;
use crate::draft::commit::{name_rows_exactly, results};
use crate::draft::offsets::upgrade_again;
use crate::draft::since::commit_in_doubt;
use crate::view::Overlay;
use crate::{Commit, Error, Reason, Result, Table, TableId, Version, invalid};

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

    /// Has a missed change of a key that it appends refuse it, and so make it yield.
    pub(in crate::draft) async fn claim_appended(&mut self) -> Result<()> {
        if !self.may_yield() || self.cut.is_none() {
            return Ok(());
        }
        let mut rows = IdSet::new();
        for live in self.overlay.added.iter().filter(|live| !live.file.amends) {
            rows.insert_range(live.row_range());
        }
        if rows.is_empty() {
            return Ok(());
        }
        let (view, claim) = (Box::pin(self.peek()).await?, |(key, _)| KeySet::claim(key));
        let note = |keys: Vec<_>| self.keys.extend(keys.into_iter().map(claim));
        Box::pin(view.keys_of_rows(rows, &Filter::ALL, note)).await
    }

    /// Each of its own rows, told by its key.
    pub(super) async fn causes(&self) -> Result<Vec<Cause>> {
        let rows = self.overlay.next_row() - Overlay::FIRST_ID;
        let (mut own, mut causes) = (IdSet::new(), vec![Cause::Key(0); rows as usize]);
        own.insert_range(Overlay::FIRST_ID..Overlay::FIRST_ID + rows);
        let note = |keys: Vec<(u128, u64)>| {
            for (key, id) in keys {
                causes[(id - Overlay::FIRST_ID) as usize] = Cause::Key(key);
            }
        };
        self.peek().await?.keys_of_rows(own, &Filter::ALL, note).await?;
        Ok(causes)
    }

    /// Makes ready to take back any key.
    pub(super) async fn revised(mut self) -> Result<Revised> {
        let causes = self.causes().await?;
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
        Result::<_>::Ok(Giving {
            first: whole.edit()?.change,
            revised,
            dropped: 0,
            rivals: Rivals::new(),
            conditional: Vec::new(),
        })
    };
    let tables = try_join_all(Vec::from_iter(yielding.into_iter().map(begin))).await?;
    let writer = tables.first().ok_or(refusal.clone())?.revised.draft.table.lake.writer().clone();
    let followed = others.iter().map(|_| Followed::default()).collect();
    let mut work = Yielding { tables, others, followed, sent: Vec::new(), dropped: Vec::new() };
    let saved = writer.redo_after(&mut work, refusal).await?;
    let others = work.sent.iter().zip(work.dropped).filter(|(draft, _)| draft.has_written());
    let dropped =
        Vec::from_iter(work.tables.iter().map(|it| it.dropped).chain(others.map(|it| it.1)));
    let drafts = work.tables.iter().map(|it| it.revised.draft.clone()).chain(work.sent);
    let mut commits = results(drafts.collect(), saved).await;
    for (table, (_, commit)) in work.tables.iter().zip(&mut commits) {
        table.revised.count(commit);
    }
    for (dropped, (_, commit)) in dropped.into_iter().zip(&mut commits) {
        commit.keys_dropped = if commit.replayed { 0 } else { dropped };
    }
    Ok(commits)
}

/// One table of the transaction.
struct Giving {
    revised: Revised,
    /// Its change as it was made, by which it conflicts with what it does not yield to.
    first: Option<Arc<Change>>,
    dropped: u64,
    /// The transactions that it has yielded to here.
    rivals: Rivals,
    /// Those that it missed whose conditions its new rows may meet, so that it cannot come before them.
    conditional: Vec<RequestId>,
}

impl Giving {
    async fn pass(&mut self) -> Result<u64> {
        let backlog = self.revised.backlog(&|change| !change.operation.keeps_rows()).await?;
        for commit in &backlog.commits {
            let check = conflict::check(self.first.as_deref(), None, &commit.change);
            let (reason, table) =
                (check.unwrap_or(Some(Reason::SameKey)), self.revised.draft.table.name());
            if let Some(dropped) = self.revised.effects.yield_to(&commit.change) {
                self.dropped += dropped;
                if reason.is_some() && commit.tables.len() > 1 {
                    let rival = Rival { table: table.to_owned(), commit: commit.clone() };
                    self.rivals.insert(commit.request, rival);
                }
            } else if let Some(reason) = reason {
                return Err(Error::conflict(table, commit.mark.version, reason));
            } else if may_have_condition(&commit.change) {
                self.conditional.push(commit.request);
            }
        }
        self.revised.has_made_up_for(&backlog);
        Ok(backlog.weight)
    }

    /// Fails if its new rows may escape a rival's condition. One that was found in another table may
    /// have come after the last pass here.
    async fn check_conditions(&self, rivals: &Rivals) -> Result<()> {
        let table = self.revised.draft.table.id;
        let mut elsewhere = rivals.iter().filter(|(id, _)| !self.rivals.contains_key(id));
        if self.first.as_ref().is_none_or(|it| it.add.is_empty())
            || !elsewhere.any(|(_, it)| it.commit.tables.contains(&table))
        {
            return Ok(());
        }
        let later = self.revised.backlog(&may_have_condition).await?.commits;
        let mut all = self.conditional.iter().chain(later.iter().map(|it| &it.request));
        all.find_map(|id| rivals.get(id)).map_or(Ok(()), |rival| Err(rival.conflict()))
    }
}

/// Has an edit refused by any change of rows after a version. A pass has to see each, in case it follows
/// a key that was yielded, and also changed one that was not.
fn watch(edit: &mut Edit, version: Version) {
    let basis = edit.basis.get_or_insert(Basis { version, read: None, seen: None });
    (basis.version, basis.read) = (basis.version.min(version), Some(Filter::ALL));
}

struct Yielding {
    tables: Vec<Giving>,
    others: Vec<Draft>,
    /// One for each of the others.
    followed: Vec<Followed>,
    /// The others as they were last sent, and how many keys each had dropped.
    sent: Vec<Draft>,
    dropped: Vec<u64>,
}

impl Yielding {
    /// The drafts that a pass brings up to date.
    fn passing(&self) -> impl Iterator<Item = &Draft> {
        let others = self.others.iter().filter(|it| it.may_fill_again() || !it.yielded.is_empty());
        self.tables.iter().map(|it| &it.revised.draft).chain(others)
    }

    async fn send(&mut self, lock: Option<u64>, is_in_doubt: bool) -> Result<Saved> {
        let writes_several = self.tables.len() > 1 || self.others.iter().any(Draft::has_written);
        let own = Vec::from_iter(self.tables.iter().map(|it| {
            it.revised.edit(lock, move |edit| {
                if writes_several && it.dropped > 0 {
                    watch(edit, it.revised.seen);
                }
            })
        }));
        let others = Vec::from_iter(self.others.iter().map(Draft::less_yielded));
        let (own, others) = futures::try_join!(try_join_all(own), try_join_all(others))?;
        (self.sent, self.dropped) = others.into_iter().unzip();
        let mut edits: Vec<_> = self.sent.iter().map(Draft::edit).try_collect()?;
        for change in edits.iter_mut().filter_map(|edit| edit.change.as_mut()) {
            Arc::make_mut(change).lock = lock;
        }
        for (edit, draft, followed) in izip!(&mut edits, &self.others, &self.followed) {
            if !draft.yielded.is_empty() {
                watch(edit, followed.searched);
            }
        }
        edits.extend(own);
        let writer = self.tables[0].revised.draft.table.lake.writer();
        let mut saved = match is_in_doubt {
            true => Box::pin(commit_in_doubt(writer, &self.sent, edits)).await?,
            false => writer.commit(edits).await?,
        };
        saved.marks.rotate_left(self.sent.len());
        Ok(saved)
    }

    /// Answers a refusal that needs no pass, as any commit would. Says whether it did.
    async fn answer(&mut self, error: &Error) -> Result<bool> {
        for table in &mut self.tables {
            if upgrade_again(from_mut(&mut table.revised.draft), error).await? {
                return Ok(true);
            }
        }
        let must_fill = |it: &&mut Draft| {
            it.has_unmet_condition(error) || is_out_of_date(error) && it.has_stale_values(error)
        };
        if let Some(draft) = self.others.iter_mut().find(must_fill) {
            return draft.fill_from_latest().await.map(|()| true);
        }
        Ok(upgrade_again(&mut self.others, error).await?
            || name_rows_exactly(&mut self.others, error).await?)
    }
}

impl Redo for Yielding {
    fn tables(&self) -> Vec<TableId> {
        self.passing().map(|it| it.table.id).sorted().collect()
    }

    fn can_answer(&self, table: &str, reason: Reason) -> bool {
        reason.is_over_rows() && self.passing().any(|it| it.table.name() == table)
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            let weights =
                try_join_all(Vec::from_iter(self.tables.iter_mut().map(Giving::pass))).await?;
            let rivals = self.tables.iter().flat_map(|it| it.rivals.clone()).collect();
            let rivals = come_before(&mut self.others, &mut self.followed, rivals).await?;
            try_join_all(Vec::from_iter(self.tables.iter().map(|it| it.check_conditions(&rivals))))
                .await?;
            let stale = self.others.iter_mut().filter(|it| it.may_fill_again());
            try_join_all(Vec::from_iter(stale.map(Draft::fill_from_latest))).await?;
            Ok(weights.into_iter().sum())
        })
    }

    fn commit(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(async move {
            let mut is_in_doubt = false;
            loop {
                match self.send(lock, is_in_doubt).await {
                    Err(Error::Conflict { reason: Reason::NewRows, .. }) if !is_in_doubt => {
                        is_in_doubt = true
                    }
                    Err(error) if self.answer(&error).await? => {}
                    result => return result,
                }
            }
        })
    }
}
