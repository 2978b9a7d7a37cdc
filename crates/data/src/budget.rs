//! What a server may spend on decoding a file that somebody else has written.
//!
//! A few bytes of Parquet can stand for gigabytes, and a footer may say anything of them. So a
//! server [weighs](weigh) the pages themselves before it decodes a row group, refuses one that could
//! not fit, and has the heavy ones take turns.

mod pages;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use itertools::Itertools;
use ledgerline_format::{DataFile, Error, Field, Result, Type};
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::ChunkReader;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::invalid;
use crate::memory::Allowance;
use crate::work::{decode, parallelism};

/// What a batch may come to, unless one row does.
const BATCH_BYTES: u64 = 32 << 20;
/// The row groups that Ledgerline writes weigh less, unless their values are very long.
const ALWAYS_LIGHT: u64 = 96 << 20;
/// A server that has less is still allowed what this gives, or it could not do its usual work.
const LEAST_LIMIT: u64 = 512_000_000;
/// A row is copied as it is conformed, encoded and compressed.
const COPIES_OF_A_ROW: u64 = 4;
/// A reader that merges several files may itself hold what it waits for.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

static IS_ON: AtomicBool = AtomicBool::new(false);
static LIMIT: LazyLock<u64> = LazyLock::new(|| Allowance::now().limit().max(LEAST_LIMIT));
/// In mebibytes.
static SHARED: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(mebibytes(most()) as usize));

/// Has this process go by the budget, as one must that works for others.
pub fn turn_on() {
    IS_ON.store(true, Relaxed);
}

pub(crate) fn is_on() -> bool {
    IS_ON.load(Relaxed)
}

/// For one row group, and for all the heavy ones together.
pub(crate) fn most() -> u64 {
    *LIMIT / 4 * 3
}

/// For what one request keeps of the lists that it names, and for one footer.
pub fn most_kept() -> u64 {
    *LIMIT / 8
}

fn mebibytes(bytes: u64) -> u32 {
    bytes.div_ceil(1 << 20).try_into().unwrap_or(u32::MAX)
}

/// Fails if a server may not take so many bytes to decode something.
pub fn check(what: &str, bytes: u64, most: u64) -> Result<()> {
    if bytes <= most || !is_on() {
        return Ok(());
    }
    Err(invalid(format!(
        "{what} may take {} MiB or more to decode, and this server allows {} MiB for that: write \
         shorter values, pages or commits, or give the server more memory",
        mebibytes(bytes),
        most >> 20
    )))
}

/// Fails if a server may not hold the claims of these files' keys, and copy them as it sorts them.
pub fn check_keys<'a>(files: impl IntoIterator<Item = &'a DataFile>) -> Result<()> {
    let rows = files.into_iter().map(|it| it.rows).fold(0, u64::saturating_add);
    check("this commit's keys", rows.saturating_mul(2 * size_of::<u64>() as u64), *LIMIT / 2)
}

/// A running sum of bytes with a limit. Clones share it.
#[derive(Clone, Debug)]
pub struct Tally {
    what: &'static str,
    most: u64,
    sum: Arc<AtomicU64>,
}

impl Tally {
    /// Errors say that `what` takes too much.
    pub fn new(what: &'static str, most: u64) -> Self {
        Self { what, most, sum: Arc::default() }
    }

    /// Fails once the sum is over the limit.
    pub fn add(&self, bytes: u64) -> Result<()> {
        check(self.what, self.sum.fetch_add(bytes, Relaxed).saturating_add(bytes), self.most)
    }
}

/// What decoding some columns of a row group takes at most. The default is for a process with no budget.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    bytes: u64,
    row_bytes: u64,
}

/// A heavy row group's part of the budget, until it is dropped.
pub type Turn = Option<SemaphorePermit<'static>>;

/// What a null of this type takes in a batch.
fn null_bytes(kind: &Type) -> u64 {
    match kind {
        Type::FixedBinary(length) => length.unsigned_abs().into(),
        Type::FixedList(item, length) => {
            null_bytes(&item.kind).saturating_mul(length.unsigned_abs().into())
        }
        Type::Struct(members) => row_of_nulls(members),
        Type::Decimal { .. } => 16,
        _ => 8,
    }
}

fn row_of_nulls(fields: &[Field]) -> u64 {
    fields.iter().map(|it| null_bytes(&it.kind)).fold(0, u64::saturating_add)
}

impl Weight {
    /// The same once its rows have these fields. The file at `key` may lack any, and give nulls.
    pub(crate) fn with_fields(self, key: &str, fields: &[Field]) -> Result<Self> {
        if !is_on() {
            return Ok(self);
        }
        let row = row_of_nulls(fields);
        let bytes = self.bytes.max(row.saturating_mul(COPIES_OF_A_ROW));
        check(key, bytes, most()).map(|()| Self { bytes, row_bytes: self.row_bytes.max(row) })
    }

    /// How many of so many rows may be decoded at once.
    pub fn rows_at_once(self, wanted: usize) -> usize {
        BATCH_BYTES.checked_div(self.row_bytes).map_or(wanted, |it| wanted.min(it.max(1) as usize))
    }

    /// Whether it is too much to be decoded ahead, beside others.
    pub fn is_heavy(self) -> bool {
        self.bytes > ALWAYS_LIGHT && self.bytes > *LIMIT / 8 / parallelism() as u64
    }

    /// Waits until there is room for it.
    pub async fn turn(self) -> Result<Turn> {
        if !self.is_heavy() {
            return Ok(None);
        }
        let turn = tokio::time::timeout(LONGEST_WAIT, SHARED.acquire_many(mebibytes(self.bytes)));
        let busy = || "this server has no memory free for such long values; try again".to_owned();
        turn.await.ok().and_then(Result::ok).map(Some).ok_or_else(|| Error::Unavailable(busy()))
    }
}

/// Weighs the pages in these ranges of the file at `key`, each of a leaf column and in order.
/// Fails if they are over the budget.
pub fn weigh(
    key: &str,
    (file, group): (&Arc<impl ChunkReader + 'static>, &RowGroupMetaData),
    ranges: impl IntoIterator<Item = (usize, Range<u64>)>,
) -> Result<Weight> {
    let mut weight = Weight::default();
    if !is_on() {
        return Ok(weight);
    }
    for (leaf, ranges) in &ranges.into_iter().chunk_by(|it| it.0) {
        let (column, ranges) = (group.column(leaf), ranges.map(|it| it.1));
        let pages = decode(key, || pages::Pages::read(&**file, column, ranges))?;
        // No page is unpacked before its stated size is known to fit.
        weight.bytes = weight.bytes.saturating_add(pages.held_bytes());
        check(key, weight.bytes, most())?;
        let row_bytes = decode(key, || pages.row_bytes(BATCH_BYTES / group.num_columns() as u64))?;
        weight.row_bytes = weight.row_bytes.saturating_add(row_bytes.in_a_batch);
        weight.bytes =
            weight.bytes.saturating_add(row_bytes.longest.saturating_mul(COPIES_OF_A_ROW));
        check(key, weight.bytes, most())?;
    }
    Ok(weight)
}
