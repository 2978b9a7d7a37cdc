//! Deleting what no version needs, pinning what must stay, and checking what is left.
//!
//! A cleaner first appends a *fence*, which makes the log refuse whatever could bring certain
//! objects back into use. It then deletes only objects that its own fence has made garbage for
//! good. So it needs no lock: any number may run, and any may freeze before any request and send it
//! days later. `spec/cleanup.md` has the rules and why they hold.

#![warn(clippy::disallowed_methods)]

mod agreement;
mod backup;
mod cache;
mod damaged;
mod dropped;
mod end;
mod expired;
mod failures;
mod floors;
mod index;
mod lake;
mod landed;
mod late_copies;
mod leaps;
mod listing;
mod misdated;
mod nameless;
mod orphans;
mod permits;
mod pins;
mod receipts;
mod shared;
mod subscribers;
mod sweep;
mod table;
mod trim;
mod upgrade;
mod uploads;
mod verify;

use std::ops::AddAssign;

use serde::Serialize;

pub use agreement::{check_has_verdicts, last_transactions, verify_agreement, verify_known};
pub use backup::{clean_backup, purge_from_backup, table_folders, was_shut_damaged};
pub use damaged::{DAMAGED, drop_named, drop_table};
pub use end::check_reaches;
pub use failures::Failures;
pub use lake::{vacuum_lake, vacuum_lake_log};
pub use late_copies::withdraw_late_copies;
pub use pins::{pin, pin_named, pins, unpin, unpin_where, view_of_pin};
pub use subscribers::copy_places;
pub use table::vacuum_table;
pub use upgrade::{UPGRADE_NOTICE, UpgradeOptions, UpgradeReport, upgrade};
pub use verify::{Budget, CheckFile, Verified, verify, verify_within};

/// The steps of cleanup and verification that `ledgerline-repair` takes too.
pub mod steps {
    pub use crate::agreement::{from_lake_log, knows, saved_transactions};
    pub use crate::damaged::{
        PAUSES, check_readable, confirmed, drop_ending_pins, pin_holding, shut_dropped,
    };
    pub use crate::end::{check_end, last_listed};
    pub use crate::expired::queued;
    pub use crate::listing::{Folders, Listing};
    pub use crate::orphans::voided;
    pub use crate::pins::{is_in_log, pin_one};
    pub use crate::sweep::KEYS_PER_DELETE;
    pub use crate::table::fence_by;
    pub use crate::trim::{number, segment_at};
}

/// How to clean. Nothing here bypasses retention or grace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Writes and deletes nothing, and reports what would go.
    pub dry_run: bool,
    /// Also looks at every old file, for any that a lagging listing hid from earlier runs.
    /// A run does this by itself once a week.
    pub full: bool,
    /// States that this machine's clock is right. A lake in a folder asks for that after a leap.
    pub trust_clock: bool,
}

/// What a run deleted, or in a dry run would delete. Racing runs may count the same objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// Versions whose retention was over.
    pub versions_expired: u64,
    /// Data files that only expired versions and released pins needed.
    pub data_files: u64,
    /// Data files that no commit ever added.
    pub orphan_files: u64,
    /// Segments, checkpoints, sets, inbox slots and parts of the key index.
    pub metadata_files: u64,
    /// The length of all those, but for the sets and slots that were not listed.
    pub bytes: u64,
    /// Pins whose lifetime was over, counted once for each of their tables.
    pub pins_expired: u64,
    /// Dropped tables that are now gone altogether.
    pub tables_purged: u64,
    /// Times that it left the work to a cleaner that had got further, or to the next run because
    /// the table was altered meanwhile.
    pub outrun: u64,
}

impl AddAssign for Report {
    fn add_assign(&mut self, other: Self) {
        self.versions_expired += other.versions_expired;
        self.data_files += other.data_files;
        self.orphan_files += other.orphan_files;
        self.metadata_files += other.metadata_files;
        self.bytes += other.bytes;
        self.pins_expired += other.pins_expired;
        self.tables_purged += other.tables_purged;
        self.outrun += other.outrun;
    }
}
