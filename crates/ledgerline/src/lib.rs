//! Transactional tables on plain object storage, with no server holding the truth.
//!
//! ```
//! use ledgerline::arrow::array::record_batch;
//! use ledgerline::{Lake, Options, ScanOptions, TableOptions};
//! use ledgerline_expr::sql;
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let rows = record_batch!(("id", Int64, [1, 2]), ("kg", Float64, [7.5, 80.0]))?;
//! let lake = Lake::open("memory://", Options::default())?;
//! let table = lake.create_table("shipments", &rows.schema(), &TableOptions::default()).await?;
//! let commit = table.append(rows).await?;
//! table.delete(sql("kg > 50")).await?;
//!
//! assert_eq!(table.scan(ScanOptions::default()).await?.count().await?, 1);
//! assert_eq!(table.scan(ScanOptions::version(commit.version)).await?.count().await?, 2);
//! # Ok(())
//! # }
//! ```
//!
//! A [`Lake`] hands out [`Table`]s, which always act on the latest version. Reads go through a
//! [`TableView`], which never moves. Writes are gathered in a draft for each table, and a
//! [`Transaction`] commits several drafts as one. All handles are cheap to clone and share.
//!
//! This crate links no SQL planner. `ledgerline-expr` turns SQL into an [`Expression`], as above, and
//! `ledgerline-sql` runs whole statements. A condition in plain Rust implements [`Plannable`].

#![warn(clippy::disallowed_methods)]

mod alter;
mod by_key;
mod cached;
mod changes;
pub mod chore;
mod compact;
mod destination;
mod draft;
mod dropped;
mod edit;
mod ensure;
pub mod grants;
mod grown;
mod history;
mod index;
mod input;
mod lake;
mod located;
pub mod namespaces;
mod notes;
pub mod outside;
mod pins;
mod place;
mod reading;
mod replace;
mod resolve;
mod restore;
mod scan;
mod searched;
mod settings;
mod simple;
mod snapshot;
mod split;
mod sql_views;
mod stage;
mod statement;
mod stopped;
mod stopped_stages;
mod stored_rows;
mod subscribe;
mod table;
mod transaction;
mod unique;
mod upkeep;
mod view;
mod writers;

pub use arrow;
pub use by_key::set_of;
pub use cached::parse_size;
pub use changes::{ChangeSplit, Changes};
pub use compact::by_writers::FILE_BACKLOG;
pub use compact::{CompactOptions, CompactReport, Compactor, Effort, RIPE_AGE, is_auto_compacted};
pub use destination::Destination;
pub use draft::counts::RowCount;
pub use draft::omissions::Missing;
pub use draft::redo::yielding::OnConflict;
pub use draft::together::Apart;
pub use draft::{EditPlan, StagedEdits};
pub use dropped::DroppedTable;
pub use edit::{Edit, Editing};
pub use history::HistoryEntry;
pub use index::Fleeting;
pub use input::{Origins, OwnCommits, Rows};
pub use lake::{Lake, Options, address};
pub use ledgerline_backup::{Backup, BackupOptions, BackupReport};
pub use ledgerline_bucket::Surroundings;
pub use ledgerline_cleanup::{
    Options as VacuumOptions, Report as VacuumReport, UPGRADE_NOTICE, UpgradeOptions,
    UpgradeReport, Verified,
};
pub use ledgerline_commit::{NoBarrier, Sent};
pub use ledgerline_data::{
    Batches, Condition, Expression, Formula, Keys, Named, Plannable, Predicate, Shape,
    TableOptions, make_statics, partition_text,
};
pub use ledgerline_format::conflict::Reason;
pub use ledgerline_format::note::Note;
pub use ledgerline_format::stopped::Resume;
pub use ledgerline_format::{
    Bounds, CommitId, Definition, Error, Filter, Isolation, Kind, LiveFile, Move, NotRedone,
    Offsets, Operation, Result, SqlView, TableId, Time, Token, Version,
};
pub use ledgerline_health::{self as health, Status};
pub use ledgerline_log::Target;
pub use ledgerline_relay::Via;
pub use ledgerline_repair::Repaired;
pub use located::Located;
pub use pins::Pin;
pub use reading::Gone;
pub use resolve::DatedRow;
pub use scan::{Scan, ScanOptions};
pub use searched::Searched;
pub use settings::{Settings, parse_span};
pub use simple::{Comparison, Where};
pub use snapshot::Snapshot;
pub use split::Split;
pub use sql_views::NamedView;
pub use stage::Staged;
pub use statement::{Alone, Extent, Run, Statement};
pub use stopped::StoppedJob;
pub use subscribe::{SubscribeOptions, Subscription};
pub use table::{Commit, Table};
pub use transaction::{Transaction, TransactionTable};
pub use view::{Plan, TableView};
pub use writers::WriterState;

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}
