//! A run of commits, stored by column. Thousands of appends decode far faster so.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::note::Author;
use ledgerline_format::{Change, ClientId, Commit, Mark, Operation, RequestId, TableId, Time};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::columns::Numbers;

/// Commits, with a row for each.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CommitColumns {
    versions: Numbers,
    times: Numbers,
    lakes: Numbers,
    stamps: Numbers,
    clients: Numbers,
    sequences: Numbers,
    first_files: Numbers,
    first_rows: Numbers,
    /// Where in `files` each commit's own end.
    ends: Numbers,
    files: Block,
    /// By ascending row, for the commits that do more than append to one table.
    rest: Vec<Rest>,
    /// The distinct authors.
    #[serde(default)]
    authors: Vec<Option<Author>>,
    /// Which of those each commit has.
    #[serde(default)]
    by: Numbers,
}

#[derive(Debug, Serialize, Deserialize)]
struct Rest {
    row: usize,
    tables: Arc<[TableId]>,
    /// Without its new files.
    change: Arc<Change>,
}

impl CommitColumns {
    /// Its commits in order, unless the columns do not fit together.
    pub fn into_commits(mut self) -> Option<Vec<Commit>> {
        self.files.defer_bounds();
        let mut rest = std::mem::take(&mut self.rest).into_iter().peekable();
        let (mut commits, mut start) = (Vec::with_capacity(self.ends.as_slice().len()), 0);
        for (row, end) in self.ends.as_slice().iter().enumerate() {
            let end = usize::try_from(*end).ok().filter(|end| *end >= start)?;
            // A change takes over a kilobyte, so it is filled in where it will stay.
            let (tables, mut shared) = match rest.peek().is_some_and(|rest| rest.row == row) {
                true => rest.next().map(|it| (it.tables, it.change))?,
                false => Default::default(),
            };
            let change = Arc::get_mut(&mut shared)?;
            let author = self.by.get(row).and_then(|at| self.authors.get(at as usize));
            change.by = author.cloned().flatten();
            change.add.reserve_exact((end - start).min(self.files.ids().len()));
            for file in std::mem::replace(&mut start, end)..end {
                change.add.push(self.files.file(file)?.file);
            }
            commits.push(self.commit(row, tables, shared)?);
        }
        Some(commits)
    }

    fn commit(&self, row: usize, tables: Arc<[TableId]>, change: Arc<Change>) -> Option<Commit> {
        let time = |column: &Numbers| Some(Time(column.get(row)?.cast_signed()));
        Some(Commit {
            mark: Mark {
                version: self.versions.get(row)?,
                time: time(&self.times)?,
                lake: self.lakes.get(row)?,
            },
            request: RequestId {
                stamp: time(&self.stamps)?,
                client: ClientId(self.clients.get(row)?),
                sequence: self.sequences.get(row)?,
            },
            tables,
            change,
            first_file: self.first_files.get(row)?,
            first_row: self.first_rows.get(row)?,
        })
    }

    /// `places` has each author's place in `authors`.
    fn push<'a>(&mut self, commit: &'a Commit, places: &mut BTreeMap<&'a Option<Author>, u64>) {
        let (row, Commit { mark, request, tables, change, .. }) =
            (self.ends.as_slice().len(), commit);
        let author = places.entry(&change.by).or_insert_with(|| {
            self.authors.push(change.by.clone());
            self.authors.len() as u64 - 1
        });
        self.by.set(row, *author);
        self.versions.set(row, mark.version);
        self.times.set(row, mark.time.0.cast_unsigned());
        self.lakes.set(row, mark.lake);
        self.stamps.set(row, request.stamp.0.cast_unsigned());
        self.clients.set(row, request.client.0);
        self.sequences.set(row, request.sequence);
        self.first_files.set(row, commit.first_file);
        self.first_rows.set(row, commit.first_row);
        commit.added().for_each(|live| self.files.push(&live));
        self.ends.set(row, self.files.ids().len() as u64);
        if !tables.is_empty() || !only_appends(change) {
            let change = Change { add: Default::default(), by: None, ..Change::clone(change) };
            self.rest.push(Rest { row, tables: tables.clone(), change: change.into() });
        }
    }
}

fn only_appends(change: &Change) -> bool {
    change.operation == Operation::Append
        && change.is_blind()
        && change.taken.is_empty()
        && change.definition.is_none()
        && change.token.is_none()
        && change.note.is_none()
}

impl<'a> FromIterator<&'a Commit> for CommitColumns {
    fn from_iter<I: IntoIterator<Item = &'a Commit>>(commits: I) -> Self {
        let (mut columns, mut places) = (Self::default(), BTreeMap::new());
        commits.into_iter().for_each(|commit| columns.push(commit, &mut places));
        columns
    }
}
