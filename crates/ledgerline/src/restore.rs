//! Going back to an earlier version, as a new commit.

use std::sync::Arc;

use ledgerline_data::evolve;
use ledgerline_format::{Basis, Change, Filter, IdSet};
use ledgerline_manifest::{attach_edit, attach_ids};

use crate::{
    Commit, Isolation, LiveFile, Operation, Result, Table, TableView, Target, Version, invalid,
};

impl Table {
    /// Makes a new version with the rows and columns of an old one. No data file is copied.
    pub async fn restore(&self, version: Version) -> Result<Commit> {
        self.restore_own(&self.view(Target::Version(version)).await?).await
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
        self.restore_own(&own).await
    }

    async fn restore_own(&self, then: &TableView) -> Result<Commit> {
        let now = self.view(Target::Latest).await?;
        let ((mut files_then, dead_then, imported_then), (files_now, dead_now, imported_now)) =
            futures::try_join!(contents(then), contents(&now))?;
        // A restore resolves: the rows that are superseded at its target are dead after it.
        let (superseded_then, superseded_now) =
            futures::try_join!(then.superseded_rows(), now.superseded_rows())?;
        let dead_then = dead_then | superseded_then;
        let ids = |files: &[LiveFile]| files.iter().map(|live| live.id).collect::<IdSet>();
        let (ids_then, ids_now) = (ids(&files_then), ids(&files_now));
        files_then.retain(|live| !ids_now.contains(live.id));

        let objects = self.lake.logs().objects();
        let (kill, retire, imported) = futures::try_join!(
            attach_ids(objects, self.id, &dead_then - &dead_now),
            attach_ids(objects, self.id, (&dead_now | superseded_now) - &dead_then),
            attach_edit(objects, self.id, &imported_now, &imported_then),
        )?;
        let mut change = Change {
            operation: Operation::Restore(then.version()),
            revive: files_then.into(),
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
        // An append that slips in ahead would outlive the restore, and may not fit the old columns.
        let is_strict =
            change.definition.is_some() || now.definition().isolation == Isolation::Serializable;
        let basis = Basis { version: now.version(), read: is_strict.then_some(Filter::ALL) };
        self.commit_change(change, Some(basis)).await
    }
}

/// The live files, the dead rows, and the hashes of what was imported.
async fn contents(view: &TableView) -> Result<(Vec<LiveFile>, IdSet, IdSet)> {
    let (view, every_file, every_id) = (view.log_view(), Filter::ALL, [0..=u64::MAX]);
    futures::try_join!(view.files(&every_file), view.dead_rows(&every_id), view.imported(&every_id))
}
