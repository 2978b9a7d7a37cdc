//! A run of commits, stored by column. Thousands of appends decode far faster so.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::note::Author;
use ledgerline_format::{
    Change, ClientId, Commit, Mark, Operation, RequestId, TableId, Time, Version, codec,
};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::columns::Numbers;
use crate::packing::{Pack, pack_bytes, packed, unpack_bytes};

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
    pub(crate) files: Block,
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

// Only appends are packed.
packed!(CommitColumns {
    versions, times, lakes, stamps, clients, sequences, first_files, first_rows, ends, files,
    authors, by; rest
});

impl Pack for Author {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_bytes(&codec::to_body(self), out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        codec::from_body(&unpack_bytes(input)?).ok()
    }
}

impl CommitColumns {
    /// Its commits in order, unless the columns do not fit together.
    pub fn into_commits(mut self) -> Option<Vec<Commit>> {
        self.files.defer_bounds();
        let mut rest = std::mem::take(&mut self.rest).into_iter().peekable();
        let commit = |row| match rest.next_if(|rest| rest.row == row) {
            Some(rest) => self.commit(row, rest.tables, rest.change),
            None => self.commit(row, Arc::default(), Arc::default()),
        };
        (0..self.ends.as_slice().len()).map(commit).collect()
    }

    /// A change takes over a kilobyte, so it is given its author and files where it will stay.
    pub(crate) fn commit(
        &self,
        row: usize,
        tables: Arc<[TableId]>,
        mut change: Arc<Change>,
    ) -> Option<Commit> {
        let (files, Change { by, add, .. }) = (self.ends.span(row)?, Arc::get_mut(&mut change)?);
        *by = self.by.get(row).and_then(|at| self.authors.get(at as usize)).cloned().flatten();
        add.reserve_exact(files.len().min(self.files.ids().len()));
        for file in files {
            add.push(self.files.file(file)?.file);
        }
        Some(Commit {
            mark: self.mark(row)?,
            request: self.request(row)?,
            tables,
            change,
            first_file: self.first_files.get(row)?,
            first_row: self.first_rows.get(row)?,
        })
    }

    pub(crate) fn mark(&self, row: usize) -> Option<Mark> {
        let time = Time(self.times.get(row)?.cast_signed());
        Some(Mark { version: self.versions.get(row)?, time, lake: self.lakes.get(row)? })
    }

    pub(crate) fn request(&self, row: usize) -> Option<RequestId> {
        let (stamp, client) = (self.stamps.get(row)?.cast_signed(), self.clients.get(row)?);
        let sequence = self.sequences.get(row)?;
        Some(RequestId { stamp: Time(stamp), client: ClientId(client), sequence })
    }

    pub(crate) fn row_of(&self, version: Version) -> Option<usize> {
        self.versions.as_slice().binary_search(&version).ok()
    }

    /// How many files the commits before this row add.
    pub(crate) fn files_before(&self, row: usize) -> usize {
        row.checked_sub(1).and_then(|last| self.ends.get(last)).unwrap_or(0) as usize
    }

    /// Leaves out all but the files of its change. `places` has each author's place in `authors`.
    pub(crate) fn push<'a>(
        &mut self,
        commit: &'a Commit,
        places: &mut BTreeMap<&'a Option<Author>, u64>,
    ) {
        let (row, Commit { mark, request, change, .. }) = (self.ends.as_slice().len(), commit);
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
    }
}

pub(crate) fn only_appends(change: &Change) -> bool {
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
        for (row, commit @ Commit { tables, change, .. }) in commits.into_iter().enumerate() {
            columns.push(commit, &mut places);
            if !tables.is_empty() || !only_appends(change) {
                let change = Change { add: Default::default(), by: None, ..Change::clone(change) };
                columns.rest.push(Rest { row, tables: tables.clone(), change: change.into() });
            }
        }
        columns
    }
}
