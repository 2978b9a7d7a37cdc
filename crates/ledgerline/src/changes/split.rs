//! Planning changes for an engine's stream: how many to take, and the parts that its workers read.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::TryStreamExt;
use ledgerline_data::{Batches, Shape};
use ledgerline_format::{Change, Commit, codec};
use serde::{Deserialize, Serialize};

use super::{Changes, ColumnChange, label, may_change_rows, names_of};
use crate::{Definition, Error, Lake, Result, TableId, Version, invalid};

/// Fresh files mostly share their requests, so each costs less than one that is opened alone.
const LEAST_FILE_BYTES: u64 = 64 << 10;
/// What the search for a commit's old rows counts as.
const SEARCH_BYTES: u64 = 1 << 20;

/// Some consecutive commits of a table, or some files of an append, to be read as [`Changes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSplit {
    table: TableId,
    name: String,
    definition: Arc<Definition>,
    old_rows: bool,
    reverts: bool,
    commits: Vec<Commit>,
}

codec::kinds!(b'g' => ChangeSplit);

impl Changes {
    /// Cuts it into parts of about `target_bytes` of new files, for workers to read. One after another
    /// they give its rows in its order. A commit that takes rows away is never cut.
    pub async fn splits(&self, target_bytes: u64) -> Result<Vec<ChangeSplit>> {
        let empty = ChangeSplit {
            table: self.table.id,
            name: self.table.name().to_owned(),
            definition: self.shape.definition().clone(),
            old_rows: self.old_rows,
            reverts: self.reverts,
            commits: Vec::new(),
        };
        let (mut splits, mut room) = (Vec::<ChangeSplit>::new(), 0);
        let mut batches = self.commits();
        while let Some(commits) = batches.try_next().await? {
            for piece in commits.into_iter().flat_map(|commit| self.pieces(commit)) {
                let weight = weight(&piece);
                match splits.last_mut().filter(|_| weight <= room) {
                    Some(split) => split.commits.push(piece),
                    None => {
                        splits.push(ChangeSplit { commits: vec![piece], ..empty.clone() });
                        room = target_bytes;
                    }
                }
                room = room.saturating_sub(weight);
            }
        }
        splits.retain(|split| self.reverts || split.commits.iter().any(may_change_rows));
        Ok(splits)
    }

    /// The same changes for a job, as with [`TableView::planned_by`](crate::TableView::planned_by).
    ///
    /// The job may keep values from an earlier plan. So this fails with [`Error::ColumnsChanged`] if one
    /// of its columns is [changed](Self::changed_columns) by a version after the `accepted` one.
    pub async fn planned_by(
        &self,
        planned: &crate::Destination,
        columns: &[String],
        accepted: Version,
    ) -> Result<Self> {
        planned.require_own(&self.table)?;
        self.require_accepted(columns, accepted).await?;
        let commits = self.commits.as_deref();
        if !self.reverts && commits.is_some_and(|all| !all.iter().any(may_change_rows)) {
            return Ok(self.clone());
        }
        let shape = planned.shape_for(&self.table, &self.shape, columns)?;
        let shape = shape.unwrap_or_else(|| self.shape.clone());
        label::check_names(&shape)?;
        Ok(Self { shape, ..self.clone() }.with_old_rows(self.old_rows))
    }

    async fn require_accepted(&self, columns: &[String], accepted: Version) -> Result<()> {
        let matters = |it: &ColumnChange| it.stops(None) && it.lies_in(columns);
        let names = names_of(self.changed.iter().filter(|it| matters(it)));
        if names.is_empty() {
            return Ok(());
        }
        // A subscription's changes end with the commit that changes columns. A range may go on.
        let mut version = self.through;
        if let Some(first) = &self.first {
            let (mut batches, mut before) = (self.commits(), first.definition().clone());
            while let Some(commits) = batches.try_next().await? {
                for Commit { mark, change, .. } in commits {
                    let Some(next) = change.definition.clone() else { continue };
                    if ColumnChange::between(&before, &next).iter().any(matters) {
                        version = mark.version;
                    }
                    before = next;
                }
            }
        }
        if version <= accepted {
            return Ok(());
        }
        Err(Error::ColumnsChanged { table: self.table.name().to_owned(), version, columns: names })
    }

    /// An append, as one commit of the same version for each of its files.
    fn pieces(&self, commit: Commit) -> Vec<Commit> {
        let Change { add, definition, .. } = &*commit.change;
        if add.len() < 2 || !self.only_appends(&commit) {
            return vec![commit];
        }
        let pieces = commit.added().map(|live| Commit {
            change: Arc::new(Change { definition: definition.clone(), ..vec![live.file].into() }),
            first_file: live.id,
            first_row: live.first_row,
            ..commit.clone()
        });
        pieces.collect()
    }

    /// The first of its versions that may delete or update a row. Reads only the log.
    pub async fn first_non_append(&self) -> Result<Option<Version>> {
        self.first_where(|commit| !self.only_appends(commit)).await
    }

    /// The last version up to which its new files take about `most_bytes`. It takes in at least one
    /// commit that has rows, if there is one.
    pub async fn limited(&self, most_bytes: u64) -> Result<Version> {
        let mut bytes = 0_u64;
        let overflows = |commit: &Commit| {
            let earlier = bytes;
            bytes = bytes.saturating_add(new_bytes(commit));
            earlier > 0 && bytes > earlier.max(most_bytes)
        };
        Ok(self.first_where(overflows).await?.map_or(self.through, |version| version - 1))
    }

    async fn first_where(&self, mut test: impl FnMut(&Commit) -> bool) -> Result<Option<Version>> {
        let mut batches = self.commits();
        while let Some(commits) = batches.try_next().await? {
            if let Some(commit) = commits.iter().find(|commit| test(commit)) {
                return Ok(Some(commit.mark.version));
            }
        }
        Ok(None)
    }
}

/// The length of the files in which a commit adds rows.
pub(crate) fn new_bytes(commit: &Commit) -> u64 {
    let files = commit.change.add.iter().filter(|_| may_change_rows(commit));
    files.map(|file| file.bytes).fold(0, u64::saturating_add)
}

fn weight(commit: &Commit) -> u64 {
    let least = commit.change.add.len() as u64 * LEAST_FILE_BYTES;
    let search = if commit.change.changes_rows() { SEARCH_BYTES } else { 0 };
    new_bytes(commit).max(least).saturating_add(search)
}

impl ChangeSplit {
    /// Its first and last commits. The split before or after it may have more of the same append.
    pub fn versions(&self) -> RangeInclusive<Version> {
        let version = |commit: Option<&Commit>| commit.map_or(0, |it| it.mark.version);
        version(self.commits.first())..=version(self.commits.last())
    }

    /// How long its new files are.
    pub fn bytes(&self) -> u64 {
        self.commits.iter().map(new_bytes).fold(0, u64::saturating_add)
    }

    /// The schema of its batches, which is that of the changes that it was cut from.
    pub fn schema(&self) -> SchemaRef {
        label::schema(&Shape::new(self.definition.clone()), self.old_rows)
    }

    /// Its rows, which are the same and in the same order each time. Only a search for old rows
    /// reads the log.
    pub fn read(&self, lake: &Lake) -> Result<Batches> {
        Ok(self.changes(lake)?.stream())
    }

    /// The same rows, for a reader that goes by the table's key. Whatever statement made a commit, a
    /// row is part of an update just if its key has rows both before and after.
    pub fn read_by_key(&self, lake: &Lake) -> Result<Batches> {
        Ok(Changes { updates_by_key: true, ..self.changes(lake)? }.stream())
    }

    fn changes(&self, lake: &Lake) -> Result<Changes> {
        self.definition.check_readable()?;
        let (table, (first, last)) =
            (lake.table_by_id(self.table, &self.name), self.versions().into_inner());
        let shape = Shape::new(self.definition.clone());
        let changes = Changes::new(&table, first.saturating_sub(1), last, shape)?;
        let (commits, reverts) = (Some(self.commits.as_slice().into()), self.reverts);
        Ok(Changes { commits, reverts, ..changes }.with_old_rows(self.old_rows))
    }

    /// A form to send to a worker. It holds no address and no credentials.
    pub fn to_bytes(&self) -> Bytes {
        codec::encode(self)
    }

    /// Reads what [`Self::to_bytes`] gave, in a process of the same release.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        codec::decode(bytes)
            .map_err(|error| invalid(format!("this is no split of changes: {error}")))
    }
}
