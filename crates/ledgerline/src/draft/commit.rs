//! The one way from drafts to a commit. [`Writer::commit_rebasing`] sends them until they are saved,
//! and [`super::rebase`] answers their refusals.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all, try_join_all};
use itertools::Itertools;
use ledgerline_commit::{Rebase, Retry, Saved, Writer};
use ledgerline_format::Mark;

use super::Draft;
use super::grow::Growth;
use super::partial::Tries;
use super::premise::check_only_read;
use super::redo::Redone;
use super::redo::alone::Redoing;
use super::redo::yielding::Fixed;
use super::since::commit_in_doubt;
use crate::{Commit, Error, NotRedone, Result, Table, TableId, invalid};

/// Commits a write that stands alone.
pub async fn commit_one(draft: Draft) -> Result<Commit> {
    commit_beside(draft, Vec::new()).await
}

/// The same, with the drafts of the tables that it has only read.
pub async fn commit_beside(draft: Draft, mut sources: Vec<Draft>) -> Result<Commit> {
    sources.insert(0, draft);
    let saved = commit(sources).await?.pop();
    saved.map(|(_, commit)| commit).ok_or_else(|| invalid("there is nothing to commit"))
}

/// Commits all the drafts or none. Gives the commit of each table that was written to.
pub fn commit(mut drafts: Vec<Draft>) -> BoxFuture<'static, Result<Vec<(Table, Commit)>>> {
    Box::pin(async move {
        if drafts.iter().any(Draft::has_written) {
            check_only_read(&drafts).await?;
        }
        let has_part =
            |draft: &Draft| draft.effect.operation.is_some() || draft.conditions.has_reads();
        for draft in drafts.iter().filter(|it| !has_part(it)) {
            if let (Some(cut), Some(base)) = (&draft.cut, &draft.base) {
                cut.note_only_read(base.table, base.mark);
            }
        }
        drafts.retain(has_part);
        if !drafts.iter().any(Draft::has_written) {
            // One table is read at one version, and so at one instant.
            if let [first, _, ..] = drafts.as_slice() {
                let edits = drafts.iter().map(Draft::edit).try_collect()?;
                first.table.lake.writer().validate_reads(edits).await?;
            }
            return Ok(Vec::new());
        }
        drafts.iter().try_for_each(Draft::check_spared)?;
        let writer = drafts[0].table.lake.writer().clone();
        let mut write = Write::new(writer.clone(), drafts).await?;
        let saved = writer.commit_rebasing(&mut write).await?;
        Ok(write.results(saved).await)
    })
}

/// The drafts of one commit, from its first try to its last.
pub(super) struct Write {
    pub writer: Writer,
    /// Those that are sent as they were made.
    pub drafts: Vec<Draft>,
    /// Those that passes bring up to date.
    pub redone: Vec<Redone>,
    /// Present if it is a statement that stands alone: whether that is redone, or else why not.
    pub statement: Option<Result<(), NotRedone>>,
    /// Present if it adds or widens columns.
    pub growth: Option<Growth>,
    /// Once it yields, the new rows of the drafts that cannot.
    pub fixed: Vec<Fixed>,
    pub is_prepared: bool,
    /// Whether its writer must look at the keys of new rows, since no committer could tell them.
    pub is_in_doubt: bool,
    /// What each draft took its table's properties to be, at the last try.
    pub properties: Vec<Option<u64>>,
    pub tries: Tries,
}

impl Write {
    async fn new(writer: Writer, mut drafts: Vec<Draft>) -> Result<Self> {
        let only = drafts.iter().positions(Draft::has_written).exactly_one().ok();
        let only = only.filter(|at| drafts[*at].effect.offsets.is_none());
        let alone = only.and_then(|at| Some((at, drafts[at].alone.take()?)));
        let (mut redone, mut statement) = (Vec::new(), None);
        if let Some((at, alone)) = alone {
            statement = Some(drafts[at].ready_to_redo(&alone).map(|how| {
                let work = Redoing::new(drafts.remove(at), how, alone.run);
                redone.push(Redone::Statement(Box::new(work)));
            }));
        }
        Ok(Self {
            growth: Growth::of(&drafts).await?,
            writer,
            drafts,
            redone,
            statement,
            fixed: Vec::new(),
            is_prepared: false,
            is_in_doubt: false,
            properties: Vec::new(),
            tries: Tries::begin(),
        })
    }

    /// Makes the files ready for a first try. It fails with a refusal that this try would be sure to get.
    async fn prepare(&mut self) -> Result<()> {
        (self.tries, self.is_in_doubt) = (Tries::begin(), false);
        try_join_all(self.drafts.iter_mut().map(Draft::prepare)).await?;
        for draft in &mut self.drafts {
            draft.claim_appended().await?;
            Box::pin(draft.move_since_past_own()).await?;
        }
        self.is_prepared = true;
        match self.redone.first() {
            Some(Redone::Statement(work)) => {
                Box::pin(work.sure_refusal()).await.map_or(Ok(()), Err)
            }
            _ => Ok(()),
        }
    }

    async fn try_once(&mut self, lock: Option<u64>) -> Result<Saved> {
        if !self.is_prepared {
            self.prepare().await?;
        }
        self.properties = self.drafts.iter().map(Draft::known_properties).collect();
        let mut edits = Vec::new();
        for (draft, properties) in self.drafts.iter().zip(&self.properties) {
            let edit = edits.push_mut(draft.edit_knowing(*properties)?);
            if let Some(change) = edit.change.as_mut().filter(|_| draft.may_fill_again()) {
                Arc::make_mut(change).lock = lock;
            }
        }
        edits.extend(
            try_join_all(Vec::from_iter(self.redone.iter().map(|it| it.edit(lock)))).await?,
        );
        match self.is_in_doubt || !self.fixed.is_empty() {
            true => Box::pin(commit_in_doubt(&self.writer, &self.drafts, edits, &self.fixed)).await,
            false => self.writer.commit(edits).await,
        }
    }

    /// What the caller is told of each table that was written to.
    async fn results(self, saved: Saved) -> Vec<(Table, Commit)> {
        let made = self.drafts.iter().map(|draft| (draft, draft.counts()));
        let all = made.chain(self.redone.iter().map(|it| (it.draft(), it.counts())));
        let written = all.zip(&saved.marks).filter(|((draft, _), _)| draft.has_written());
        let results = written.map(|((draft, counts), mark)| draft.result(&saved, *mark, counts));
        join_all(Vec::from_iter(results)).await
    }
}

impl Rebase for Write {
    fn send(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(self.try_once(lock))
    }

    fn makes_passes_in(&self, table: &str) -> bool {
        self.redone.iter().any(|it| it.draft().table.name() == table)
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            let copying = self.drafts.iter_mut().filter(|it| it.may_fill_again());
            let copies = try_join_all(Vec::from_iter(copying.map(Draft::fill_from_latest)));
            let passes = try_join_all(Vec::from_iter(self.redone.iter_mut().map(Redone::pass)));
            Ok(futures::try_join!(copies, passes)?.1.into_iter().sum())
        })
    }

    fn tables_to_lock(&self) -> Vec<TableId> {
        let copying = self.drafts.iter().filter(|it| it.may_fill_again());
        copying.chain(self.redone.iter().map(Redone::draft)).map(Draft::table_id).sorted().collect()
    }

    fn rebase(&mut self, error: Error) -> BoxFuture<'_, Result<Retry>> {
        Box::pin(self.answer(error))
    }
}

/// How many rows a commit wrote and took away, and how many keys it gave up.
#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub added: u64,
    pub removed: u64,
    pub keys_dropped: u64,
}

impl Draft {
    pub(super) fn counts(&self) -> Counts {
        Counts {
            added: self.effect.overlay.added.iter().map(|live| live.file.rows).sum(),
            removed: self.effect.overlay.killed.len() + self.effect.removed_live.len(),
            keys_dropped: 0,
        }
    }

    /// Its saved commit, once its writer has done its share of any upkeep that is overdue.
    async fn result(&self, saved: &Saved, mark: Mark, counts: Counts) -> (Table, Commit) {
        let counts = if saved.replayed { Counts::default() } else { counts };
        if !self.effect.unread.is_empty() {
            let keys = self.effect.unread.iter().map(|(keys, _)| keys.hashes().len() as u64).sum();
            Box::pin(self.table.share_resolving(mark.version, keys)).await;
        }
        if !saved.replayed {
            self.table.share_merging(mark.version, self.effect.overlay.added.len() as u64).await;
        }
        let commit = Commit {
            rows_added: counts.added,
            rows_removed: self.effect.unread.is_empty().then_some(counts.removed),
            keys_dropped: counts.keys_dropped,
            ..Commit::of(saved, self.table.id, mark)
        };
        (self.table.clone(), commit)
    }
}
