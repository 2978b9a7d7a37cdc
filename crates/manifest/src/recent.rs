//! The commits after a checkpoint, as a view holds them and as a relay sends them.
//!
//! A busy table has thousands, and nearly all only append. A [`Commit`] takes over a kilobyte and four
//! allocations, so those stay in columns, from which a plan takes their files.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use ledgerline_format::{Commit, Content, Mark, RequestId, TableId, Version, codec};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::columns::Numbers;
use crate::commits::{CommitColumns, only_appends};
use crate::packing::{Pack, packed};

/// Consecutive commits, oldest first. Looking at them as a slice builds them all, once.
#[derive(Clone, Debug, Default)]
pub struct Commits(Arc<Held>);

#[derive(Debug, Default)]
struct Held {
    /// All that are not among the appends.
    whole: Vec<Commit>,
    /// With how many of the first rows of each count.
    appends: Vec<(Arc<Appends>, usize)>,
    all: OnceLock<Vec<Commit>>,
}

/// Commits that only append, in a transaction or not.
#[derive(Debug, Default)]
struct Appends {
    columns: CommitColumns,
    /// Where in `tables` each commit's own end.
    table_ends: Numbers,
    tables: Numbers,
}

packed!(Appends { columns, table_ends, tables });

/// Some consecutive commits on their way from a relay.
#[derive(Serialize, Deserialize)]
struct Batch {
    appends: Content,
    others: Option<CommitColumns>,
}

codec::kinds!(b'3' => Batch);

impl Appends {
    fn commit(&self, row: usize) -> Option<Commit> {
        let tables = self.tables.as_slice().get(self.table_ends.span(row)?)?;
        let tables = tables.iter().copied().map(TableId).collect();
        self.columns.commit(row, tables, Arc::default())
    }

    /// How many of its first `rows` are early.
    fn count(&self, rows: usize, is_early: impl Fn(Mark) -> bool) -> usize {
        let is_early = |row: &usize| self.columns.mark(*row).is_some_and(&is_early);
        if is_early(&rows.saturating_sub(1)) {
            rows
        } else {
            (0..rows).take_while(is_early).count()
        }
    }
}

impl Commits {
    /// Encodes a batch of consecutive commits.
    pub fn batch<'a>(commits: impl IntoIterator<Item = &'a Commit>) -> Bytes {
        let (mut appends, mut authors, mut others) = (Appends::default(), BTreeMap::new(), vec![]);
        for commit in commits {
            if !only_appends(&commit.change) {
                others.push(commit);
                continue;
            }
            commit.tables.iter().for_each(|table| appends.tables.push(table.0));
            appends.table_ends.push(appends.tables.as_slice().len() as u64);
            appends.columns.push(commit, &mut authors);
        }
        let others = (!others.is_empty()).then(|| others.into_iter().collect());
        codec::encode(&Batch { appends: Content(appends.to_packed()), others })
    }

    /// The commits of consecutive [batches](Self::batch), unless one is malformed.
    pub fn from_batches<'a>(batches: impl IntoIterator<Item = &'a Bytes>) -> Option<Self> {
        let mut held = Held::default();
        for batch in batches {
            let Batch { appends: Content(mut packed), others } = codec::decode(batch).ok()?;
            held.whole.extend(others.map_or(Some(Vec::new()), CommitColumns::into_commits)?);
            let mut appends = Appends::unpack(&mut packed)?;
            appends.columns.files.defer_bounds();
            let rows = appends.table_ends.as_slice().len();
            if let Some(last) = rows.checked_sub(1) {
                // No column is shorter than its last row needs.
                appends.commit(last)?;
                held.appends.push((appends.into(), rows));
            }
        }
        Some(Self(held.into()))
    }

    /// Those that do more than append, and perhaps others. This builds none.
    pub fn eventful(&self) -> &[Commit] {
        &self.0.whole
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.0.whole.len() + self.0.appends.iter().map(|(_, rows)| rows).sum::<usize>()
    }

    /// The mark of the last.
    pub fn last_mark(&self) -> Option<Mark> {
        let append = self.0.appends.last().and_then(|(it, rows)| it.columns.mark(rows - 1));
        let whole = self.0.whole.last().map(|commit| commit.mark);
        append.into_iter().chain(whole).max_by_key(|mark| mark.version)
    }

    /// The one with this version.
    pub fn at(&self, version: Version) -> Option<Commit> {
        let whole = self.0.whole.binary_search_by_key(&version, |commit| commit.mark.version);
        let packed = || {
            self.0.appends.iter().find_map(|(appends, rows)| {
                appends.commit(appends.columns.row_of(version).filter(|row| row < rows)?)
            })
        };
        whole.map_or_else(|_| packed(), |place| self.0.whole.get(place).cloned())
    }

    /// A transaction's commit whose request is wanted.
    pub fn find_part(&self, is_wanted: impl Fn(RequestId) -> bool) -> Option<Commit> {
        let in_columns = |(appends, rows): &(Arc<Appends>, usize)| {
            let is_part =
                |row: &usize| appends.table_ends.span(*row).is_some_and(|it| !it.is_empty());
            let is_it = |row: &usize| appends.columns.request(*row).is_some_and(&is_wanted);
            appends.commit((0..*rows).filter(is_part).find(is_it)?)
        };
        let whole = self.0.whole.iter().find(|commit| is_wanted(commit.request));
        whole.cloned().or_else(|| self.0.appends.iter().find_map(in_columns))
    }

    /// The first of them, as far as they are early. All before an early one must be early too.
    pub fn up_to(&self, is_early: impl Fn(Mark) -> bool) -> Self {
        if self.last_mark().is_none_or(&is_early) {
            return self.clone();
        }
        let whole = self.0.whole.iter().take_while(|it| is_early(it.mark)).cloned().collect();
        let early = |(it, rows): &(Arc<Appends>, usize)| (it.clone(), it.count(*rows, &is_early));
        let appends = self.0.appends.iter().map(early).take_while(|(_, rows)| *rows > 0).collect();
        Self(Held { whole, appends, all: OnceLock::new() }.into())
    }

    /// The files of those that are not [eventful](Self::eventful): the first so many of each block.
    pub(crate) fn appended(&self) -> impl Iterator<Item = (&Block, usize)> {
        self.0
            .appends
            .iter()
            .map(|(appends, rows)| (&appends.columns.files, appends.columns.files_before(*rows)))
    }
}

impl Deref for Commits {
    type Target = [Commit];

    fn deref(&self) -> &[Commit] {
        let Held { whole, appends, all } = &*self.0;
        if appends.is_empty() {
            return whole;
        }
        all.get_or_init(|| {
            let rows =
                appends.iter().flat_map(|(it, rows)| (0..*rows).filter_map(|at| it.commit(at)));
            rows.merge_by(whole.iter().cloned(), |a, b| a.mark.version < b.mark.version).collect()
        })
    }
}

impl From<Vec<Commit>> for Commits {
    fn from(whole: Vec<Commit>) -> Self {
        Self(Held { whole, ..Held::default() }.into())
    }
}
