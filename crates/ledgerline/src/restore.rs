//! Going back to an earlier version, as a new commit.

use std::sync::Arc;

use ledgerline_data::evolve;
use ledgerline_format::{Basis, Change, DataFile, Filter, IdSet};
use ledgerline_manifest::{attach_edit, attach_ids};

use crate::{
    Commit, Isolation, LiveFile, Operation, Result, Table, TableView, Target, Version, invalid,
};

impl Table {
    /// Makes a new version with the rows and columns of an old one.
    ///
    /// It copies only the files that would bring back a deleted row which has since left the table.
    pub async fn restore(&self, version: Version) -> Result<Commit> {
        Box::pin(self.restore_own(&self.view(Target::Version(version)).await?)).await
    }

    /// Like [`Self::restore`], for a version that is open already, such as a pinned one.
    pub async fn restore_to(&self, then: &TableView) -> Result<Commit> {
        let another = || invalid("a table can be restored only to a version of its own");
        if then.table().id != self.id {
            return Err(another());
        }
        // A copy of the lake has the same ids, and its later versions have files that are not here.
        let own = self.view(Target::Version(then.version())).await?;
        if own.log_view().mark != then.log_view().mark {
            return Err(another());
        }
        Box::pin(self.restore_own(&own)).await
    }

    async fn restore_own(&self, then: &TableView) -> Result<Commit> {
        let (mut now, mut wanted) = futures::try_join!(self.latest(), Contents::of(then))?;
        // A restore resolves: the rows that are superseded at its target are dead after it.
        wanted.dead |= std::mem::take(&mut wanted.superseded);
        let mut copies = Vec::new();
        loop {
            let undoing = Self::undoing_erasures(then, &wanted, &now.1).await?;
            if undoing.is_empty() {
                return self.commit_restore(then, wanted, copies, now).await;
            }
            now.0.definition().check_writable()?;
            let copied = ids(&undoing);
            let (files, dropped) = then.copy_without(undoing, wanted.dead.clone()).await?;
            wanted.files.retain(|live| !copied.contains(live.id));
            wanted.dead -= dropped;
            copies.extend(files);
            // Copies depend on the old version alone. Had it kept the basis that it began with, any
            // compaction meanwhile would refuse it, and a busy table could never be restored.
            now = self.latest().await?;
        }
    }

    async fn latest(&self) -> Result<(TableView, Contents)> {
        let view = self.view(Target::Latest).await?;
        let contents = Contents::of(&view).await?;
        Ok((view, contents))
    }

    /// The `wanted` files that would bring back a dead row which the table may have been rid of.
    async fn undoing_erasures(
        then: &TableView,
        wanted: &Contents,
        now: &Contents,
    ) -> Result<Vec<LiveFile>> {
        let (live_now, lake) = (ids(&now.files), then.table().lake());
        // An imported file that this process may not read comes back as it is. It was never erased.
        let is_revived =
            |live: &&LiveFile| !live_now.contains(live.id) && lake.may_read(&live.file);
        let revived = wanted.files.iter().filter(is_revived).cloned().collect();
        then.holding(revived, &(&wanted.dead - &now.dead - &now.superseded)).await
    }

    /// Makes the table hold what is `wanted`, and the rows of `copies`.
    async fn commit_restore(
        &self,
        then: &TableView,
        mut wanted: Contents,
        copies: Vec<DataFile>,
        (now, held): (TableView, Contents),
    ) -> Result<Commit> {
        let (ids_then, ids_now) = (ids(&wanted.files), ids(&held.files));
        wanted.files.retain(|live| !ids_now.contains(live.id));

        let objects = self.lake.logs().objects();
        let (kill, retire, imported) = futures::try_join!(
            attach_ids(objects, self.id, &wanted.dead - &held.dead),
            attach_ids(objects, self.id, (&held.dead | &held.superseded) - &wanted.dead),
            attach_edit(objects, self.id, &held.imported, &wanted.imported),
        )?;
        let mut change = Change {
            operation: Operation::Restore(then.version()),
            revive: wanted.files.into(),
            remove: ids_now - ids_then,
            kill,
            retire,
            imported,
            replaces: Some(Filter::ALL),
            ..Change::default()
        };
        if then.definition().fields != now.definition().fields {
            let revert = |next: &mut _| {
                evolve::revert(next, then.definition());
                Ok(())
            };
            change.definition = Some(Arc::new(evolve::revise(now.definition(), revert)?));
        }
        // The copies have the fields of this revision, and the log refuses a file of a far older one.
        let revision = change.definition.as_ref().unwrap_or(now.definition()).revision;
        let copies = copies.into_iter().map(|file| DataFile { revision, ..file });
        change.add = Vec::from_iter(copies).into();
        // An append that slips in ahead would outlive the restore, and may not fit the old columns.
        let is_strict =
            change.definition.is_some() || now.definition().isolation == Isolation::Serializable;
        let basis = Basis { version: now.version(), read: is_strict.then_some(Filter::ALL) };
        self.commit_change(change, Some(basis)).await
    }
}

/// What a version is made of.
struct Contents {
    files: Vec<LiveFile>,
    dead: IdSet,
    superseded: IdSet,
    /// The hashes of what was imported.
    imported: IdSet,
}

impl Contents {
    async fn of(view: &TableView) -> Result<Self> {
        let (log, every_file, every_id) = (view.log_view(), Filter::ALL, [0..=u64::MAX]);
        let (files, dead, imported, superseded) = futures::try_join!(
            log.files(&every_file),
            log.dead_rows(&every_id),
            log.imported(&every_id),
            view.superseded_rows(),
        )?;
        Ok(Self { files, dead, superseded: superseded.clone(), imported })
    }
}

fn ids(files: &[LiveFile]) -> IdSet {
    files.iter().map(|live| live.id).collect()
}
