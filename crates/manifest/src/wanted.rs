//! Which files a reader is after.

use std::ops::RangeInclusive;

use ledgerline_format::{Bounds, ColumnId, DataFile, FileId, Filter, IdSet, Summary};

use crate::block::Block;
use crate::columns::BoundsColumns;

/// A test that can be put to one file, or to the summary of many.
pub enum Wanted<'a> {
    /// Those that may meet a filter, which mentions these columns.
    Matching(&'a Filter, Vec<ColumnId>),
    /// Those shorter than this.
    Shorter(u64),
    /// Those with these ids, which ascend.
    Numbered(Vec<FileId>),
}

impl<'a> Wanted<'a> {
    pub fn matching(filter: &'a Filter) -> Self {
        let (mut columns, mut unseen) = (Vec::new(), vec![filter]);
        while let Some(filter) = unseen.pop() {
            match filter {
                Filter::And(parts) | Filter::Or(parts) => unseen.extend(parts),
                Filter::Null(column) | Filter::Between(column, ..) => columns.push(*column),
            }
        }
        columns.sort_unstable();
        columns.dedup();
        Self::Matching(filter, columns)
    }

    pub fn numbered(ids: &IdSet) -> Self {
        Self::Numbered(ids.iter().collect())
    }

    /// Whether a file may be wanted, before its id is known.
    pub fn may_be(&self, file: &DataFile) -> bool {
        self.test(&(0..=FileId::MAX), file.bytes, &file.bounds)
    }

    pub fn is(&self, id: FileId, file: &DataFile) -> bool {
        self.test(&(id..=id), file.bytes, &file.bounds)
    }

    pub fn may_be_among(&self, summary: &Summary) -> bool {
        self.test(&summary.ids, summary.shortest, &summary.bounds)
    }

    /// The same for one row of a block or an index. Looks only at the columns that matter.
    pub fn may_be_at(
        &self,
        ids: &RangeInclusive<FileId>,
        shortest: u64,
        bounds: &BoundsColumns,
        row: usize,
    ) -> bool {
        let columns = if let Self::Matching(_, columns) = self { columns.as_slice() } else { &[] };
        let bounds = Bounds(columns.iter().filter_map(|column| bounds.of(row, *column)).collect());
        self.test(ids, shortest, &bounds)
    }

    /// The wanted ones of a block's first so many rows, unless it is malformed.
    pub fn rows_of(&self, block: &Block, count: usize) -> Option<Vec<usize>> {
        let ids = block.ids().get(..count)?;
        if matches!(self, Self::Matching(filter, _) if **filter == Filter::ALL) {
            return Some((0..count).collect());
        }
        let mut rows = Vec::new();
        for (row, id) in ids.iter().enumerate() {
            if self.may_be_at(&(*id..=*id), block.totals(row)?.bytes, &block.bounds, row) {
                rows.push(row);
            }
        }
        Some(rows)
    }

    fn test(&self, ids: &RangeInclusive<FileId>, shortest: u64, bounds: &Bounds) -> bool {
        match self {
            Self::Matching(filter, _) => filter.may_match(bounds),
            Self::Shorter(bytes) => shortest < *bytes,
            Self::Numbered(wanted) => {
                let next = wanted.get(wanted.partition_point(|id| id < ids.start()));
                next.is_some_and(|id| ids.contains(id))
            }
        }
    }
}
