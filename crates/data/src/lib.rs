//! Rows in and out of Parquet files. Knows a table's definition, and nothing of logs.
//!
//! A [`Shape`] is a definition as Arrow sees it. A [`Writer`] turns batches into [`DataFile`]s, and
//! a [`Reader`] turns files back into batches under any later definition. A [`Predicate`] picks
//! rows, and gives the [`Filter`] that skips files. `spec/format-data.md` is the specification.
//!
//! [`DataFile`]: ledgerline_format::DataFile
//! [`Filter`]: ledgerline_format::Filter

pub mod adopted;
mod assign;
pub mod budget;
pub mod cache;
mod calendar;
mod checksums;
mod condition;
pub mod conform;
pub mod dates;
pub mod defaults;
mod define;
mod dictionaries;
mod encode;
pub mod evolve;
pub mod exported;
pub mod extension;
mod file_keys;
pub mod filters;
mod footer;
pub mod foreign;
mod guess;
mod held;
mod ids;
mod int96;
mod keys;
pub mod late_times;
mod local;
pub mod memory;
mod merge;
pub mod narrowed;
mod nesting;
mod odd_floats;
mod order;
mod pages;
mod pandas;
mod partition;
mod portable;
mod properties;
mod read;
pub mod replace;
mod row_hashes;
mod seal;
mod shape;
mod spool;
mod stats;
mod text;
mod types;
pub mod untyped;
mod uuid_order;
pub mod uuids;
mod value;
mod width;
mod work;
mod write;

pub use assign::Assignments;
pub use cache::{Cache, Weighed};
pub use condition::{Condition, Expression, Formula, Named, Plannable, Predicate};
pub use define::{TableOptions, comparable, define};
pub use file_keys::file_keys;
pub use footer::{Source, check_file, describe, file_schema, has_field_ids};
pub use guess::Guess;
pub use ids::{gather_ids, row_ids};
pub use keys::{
    KeyCollector, KeyHasher, Keys, MOST_RANGES, Superseded, cover, key_hashes, key_text,
};
pub use local::{decode_footer, read_local};
pub use merge::{merge, misfit};
pub use order::RowOrder;
pub use pandas::RangeIndex;
pub use partition::{apply as apply_transform, partition_text};
pub use portable::{
    FileForm, copy_fits, file_form, holds_odd_floats, is_inside_int32, portable_copy,
};
pub use properties::{check_property_name, chosen_erasure_age, is_foreign_setting};
pub use read::{Batches, FileBatches, Positions, Reader, Search};
pub use row_hashes::row_hashes;
pub use seal::{check_seal, seal, seal_parts};
pub use shape::{ROW_ID, ROW_ID_COLUMN, Shape};
pub use spool::Spool;
pub use stats::batch_bounds;
pub use text::{as_text, from_text, loosened};
pub use types::{arrow_type, leaf_type, widens};
pub use value::{Cell, for_each, value_at};
pub use work::{Task, compute, decode, is_decoding, parallelism, sort_on_all_cores};
pub use write::{Folder, WriteOptions, Writer, slices, weight};

use ledgerline_format::Error;

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}

/// Makes whatever this crate makes on first use, or waits for the thread that is making it.
pub fn make_statics() {
    work::parallelism();
    cache::make_statics();
    std::sync::LazyLock::force(&shape::ROW_ID_FIELD);
}
