//! What an engine meant by its snapshots, as far as their summaries tell. No I/O.
//!
//! An overwrite conflicts with any change of rows in its range, but the protocol does not carry the
//! range, nor tell an overwrite from an update. So what may be one is taken to cover the table.

use ledgerline::{Time, Version};
use ledgerline_data::Shape;
use ledgerline_format::Filter;

use super::files::FileEdit;
use super::range;
use super::summary::REPLACES;
use super::wish::Wish;
use crate::failure::Result;

/// Spark counts these for a MERGE, and for nothing else.
pub const MERGE_INSERTS: &str = "spark.merge-into.num-target-rows-inserted";

pub enum Intent {
    /// Depends on nothing but its keys, since an upsert that matched no row looks just like it.
    Append,
    /// Takes away some rows and writes others, and depends on those rows and their keys.
    Edit,
    /// Also depends on nobody else changing a row that meets this.
    Overwrite(Filter),
}

impl Intent {
    pub fn of(wish: &Wish, files: &FileEdit, shape: &Shape, now: Time) -> Result<Self> {
        // A commit of several writes is narrowed only if each says what it is.
        let all_say = |key| wish.summaries(key).count() == wish.snapshots.len();
        let any_says = |key| wish.summaries(key).next().is_some();
        Ok(if all_say(REPLACES) {
            let ranges = range::of(&Vec::from_iter(wish.summaries(REPLACES)), shape, now)?;
            if ranges.is_empty() { Self::Edit } else { Self::Overwrite(Filter::Or(ranges)) }
        } else if all_say(MERGE_INSERTS) {
            // Two merges that insert the same thing meet at its key. Without one, nothing tells.
            let inserts = wish.summaries(MERGE_INSERTS).any(|rows| rows != "0");
            let is_keyed = !shape.definition().key.is_empty();
            if inserts && !is_keyed { Self::Overwrite(Filter::ALL) } else { Self::Edit }
        } else if files.removed.is_empty()
            && wish.summaries("operation").all(|name| name == "append")
            && !any_says(REPLACES)
        {
            Self::Append
        } else if files.added.is_empty() {
            Self::Edit
        } else {
            Self::Overwrite(Filter::ALL)
        })
    }

    /// Where the write may have looked for its new rows, in the version that it had `seen`.
    ///
    /// PyIceberg's overwrite looks just like a delete and an upsert, unless it states its range. An
    /// upsert may state the range of the rows that it changes, but it then appends the others apart.
    pub fn range_searched(&self, wish: &Wish, files: &FileEdit, seen: Version) -> Filter {
        let is_one_overwrite = (files.takes_bait || seen == 0)
            && wish.summaries(REPLACES).count() == wish.snapshots.len()
            && wish.snapshots.iter().filter(|it| it.is_append()).count() == 1;
        match self {
            Self::Overwrite(range) if is_one_overwrite => range.clone(),
            _ => Filter::ALL,
        }
    }
}
