//! Writing the next manifest.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_format::{
    ColumnId, Commit, Digest, FileId, Filter, IdSet, LiveFile, Manifest, Result, Run, SetEdit,
    Time, Totals,
};

use crate::block::Block;
use crate::layers::follow;
use crate::pieces::Pieces;
use crate::plan::{Group, plan};
use crate::ranges::Ranges;
use crate::run::Stack;
use crate::tail::FileEdit;
use crate::unresolved::Backlog;
use crate::wanted::Wanted;

/// A manifest's files, while they are being changed.
struct Files {
    runs: Vec<Run>,
    loose: BTreeMap<FileId, LiveFile>,
    /// What has to be done to the set of removed files.
    removed: SetEdit,
}

impl Pieces<'_> {
    pub async fn extend(
        self,
        base: &Manifest,
        commits: &[Commit],
        scrub_before: Time,
    ) -> Result<Manifest> {
        let definition = commits.iter().rev().find_map(|c| c.change.definition.as_ref());
        let partition_by = match definition {
            Some(definition) => definition.partition_by.iter().map(|field| field.id).collect(),
            None => base.partition_by.clone(),
        };
        let files = async {
            let mut files = self.apply(base, commits).await?;
            self.rewrite(base, &mut files, &partition_by, scrub_before).await?;
            Ok((self.edit_set(&base.removed, &files.removed).await?, files))
        };
        let dead = async {
            let edit = self.row_edit(commits).await?;
            try_join!(self.edit_set(&base.dead, &edit), self.dead_count(base, commits, &edit))
        };
        let imported =
            async { self.edit_set(&base.imported, &self.import_edit(commits).await?).await };
        let unresolved = self.list_unresolved(Backlog::new(base, commits));
        let ((removed, Files { runs, loose, .. }), (dead, dead_count), imported, unresolved) =
            try_join!(files, dead, imported, unresolved)?;
        let last = commits.last().map(Digest::from).or_else(|| base.last.clone());
        Ok(Manifest {
            partition_by,
            runs,
            loose: loose.into_values().collect(),
            removed,
            dead_count: (!dead.layers.is_empty()).then_some(dead_count),
            dead,
            imported,
            unresolved,
            last,
        })
    }

    /// Applies commits without writing anything: new files are loose, and removed ones are marked.
    async fn apply(self, base: &Manifest, commits: &[Commit]) -> Result<Files> {
        let FileEdit { touched, added } = FileEdit::new(commits, &Wanted::matching(&Filter::ALL));
        let mut loose = BTreeMap::from_iter(added.into_iter().map(|live| (live.id, live)));
        let kept = base.loose.iter().filter(|live| !touched.contains(live.id));
        loose.extend(kept.map(|live| (live.id, live.clone())));

        let wanted = Wanted::numbered(&touched);
        let listed = try_join_all(base.runs.iter().map(async |run| {
            let sizes = |block: &Block, row: usize| Some((block.ids()[row], block.totals(row)?));
            match wanted.may_be_among(&run.summary) {
                true => self.search(run, &wanted, sizes).await,
                false => Ok(Vec::new()),
            }
        }));
        let (listed, was_removed) = try_join!(listed, self.removed_from(base, &wanted))?;

        let (mut runs, mut removed) = (base.runs.clone(), SetEdit::default());
        for (run, mut listed) in runs.iter_mut().zip(listed) {
            listed.sort_unstable_by_key(|(id, _)| *id);
            for (id, totals) in listed {
                let (was_live, is_live) = (!was_removed.contains(id), loose.remove(&id).is_some());
                if was_live && !is_live {
                    run.live = run.live - totals;
                    removed.added.insert(id);
                } else if is_live && !was_live {
                    run.live = run.live + totals;
                    removed.cleared.insert(id);
                }
            }
        }
        Ok(Files { runs, loose, removed })
    }

    /// What the table would hold after `commits`.
    pub async fn totals(self, base: &Manifest, commits: &[Commit]) -> Result<Totals> {
        let Files { runs, loose, .. } = self.apply(base, commits).await?;
        let parts = runs.iter().map(|run| run.live).chain(loose.values().map(Totals::from));
        Ok(parts.fold(Totals::default(), |all, part| all + part))
    }

    /// The removed files of the runs that may list a wanted one.
    pub async fn removed_from(self, base: &Manifest, wanted: &Wanted<'_>) -> Result<IdSet> {
        let runs = base.runs.iter().filter(|run| wanted.may_be_among(&run.summary));
        self.members(&base.removed, &SetEdit::default(), &with_removals(runs)).await
    }

    /// Moves loose files into runs if they are many, and rewrites the runs that have gone stale.
    async fn rewrite(
        self,
        base: &Manifest,
        files: &mut Files,
        key: &[ColumnId],
        scrub_before: Time,
    ) -> Result<()> {
        let shape = &self.shared.shape;
        let parts = |live: &LiveFile| live.file.seal.as_ref().map_or(0, |it| it.parts.len() / 32);
        let cells = files.loose.values().map(|live| live.file.bounds.0.len() + 4 + parts(live));
        let cells = cells.sum::<usize>();
        let fresh = match cells > shape.loose_cells {
            true => std::mem::take(&mut files.loose).into_values().collect(),
            false => Vec::new(),
        };
        let (empty, runs): (Vec<_>, _) = files.runs.drain(..).partition(|run| run.live.files == 0);
        let groups = plan(runs, fresh, shape, scrub_before);

        let rewritten = groups.iter().filter(|group| group.unchanged().is_none());
        let leaving = with_removals(rewritten.flat_map(|group| &group.runs).chain(&empty));
        let gone = self.members(&base.removed, &files.removed, &leaving).await?;
        follow(&mut files.removed, &gone, &IdSet::new());
        for group in groups {
            match group.unchanged() {
                Some(run) => files.runs.push(run.clone()),
                None => files.runs.extend(self.merge(group, &gone, key).await?),
            }
        }
        Ok(())
    }

    async fn merge(self, group: Group, gone: &IdSet, key: &[ColumnId]) -> Result<Option<Run>> {
        // An index costs every reader a round trip, which a small run is not worth.
        let block_files = self.shared.shape.block_files;
        let is_small = group.files() <= 2 * block_files as u64;
        let mut stack = Stack::new(if is_small { 2 * block_files } else { block_files });

        let mut fresh = group.fresh.into_iter().peekable();
        let blocks = try_join_all(group.runs.iter().map(|run| self.blocks(run))).await?;
        for (run, blocks) in group.runs.iter().zip(blocks) {
            for block in blocks {
                for (row, id) in block.ids().iter().enumerate() {
                    while let Some(live) = fresh.next_if(|live| live.id < *id) {
                        stack.push(live);
                    }
                    if !gone.contains(*id) {
                        stack.push(block.file(row).ok_or_else(|| self.malformed(&run.piece))?);
                    }
                }
                tokio::task::yield_now().await;
            }
        }
        while fresh.peek().is_some() {
            fresh.by_ref().take(block_files).for_each(|live| stack.push(live));
            if !is_small {
                tokio::task::yield_now().await;
            }
        }
        self.write_run(stack, key).await
    }
}

/// The ids of those runs that list a removed file.
fn with_removals<'a>(runs: impl Iterator<Item = &'a Run>) -> Ranges {
    runs.filter(|run| run.has_removals()).map(|run| run.summary.ids.clone()).collect()
}
