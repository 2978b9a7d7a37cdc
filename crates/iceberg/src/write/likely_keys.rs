//! The columns by which two upserts may have gone, in a table that declares no key.
//!
//! One or two columns are a likely key if they tell apart all the table's rows, and a write's own.
//! An upsert matches no null, so the table's rows with a null in those columns do not count.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef};
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::{Plan, Result, TableView};
use ledgerline_data::{Reader, row_hashes};
use ledgerline_format::Filter;

/// The hashes of a write's values and its rivals' are held in memory, if there are no more.
const MOST_VALUES: u64 = 4 << 20;
/// Pairs are made of only so many columns.
const MOST_PAIRED: usize = 16;
/// Columns that tell so many of the table's rows apart are taken to tell them all apart.
const ENOUGH_ROWS: usize = 1 << 20;

/// The hash of each value that is not null.
type Column = Vec<Option<u64>>;
/// The places of two columns. A lone column is paired with itself.
type Key = [usize; 2];

/// Whether one of a write's rows equals a rival's in a likely key.
pub async fn is_shared(view: &TableView, own: Plan, rivals: Plan) -> Result<bool> {
    let width = view.shape().names().len() as u64;
    let rows = |plan: &Plan| plan.files.iter().map(|live| live.file.rows).sum::<u64>();
    if rivals.files.is_empty() || (rows(&own) + rows(&rivals)) * width > MOST_VALUES {
        return Ok(false);
    }
    let rival_files = HashSet::<_>::from_iter(rivals.files.iter().map(|live| live.id));
    let (own, theirs) = futures::try_join!(columns(view, own), columns(view, rivals))?;
    let mut keys = candidates(&own, &theirs);
    if keys.is_empty() {
        return Ok(false);
    }
    // The rivals' live rows rule most keys out with no scan. A dead one may equal its replacement.
    let mut live = view.plan(&Filter::ALL).await?;
    live.files.retain(|it| rival_files.contains(&it.id));
    let live = columns(view, live).await?;
    keys.retain(|&key| values(&live, key).flatten().all_unique());
    for key in keys {
        // Any column tells one row apart.
        let own_rows = values(&own, key).flatten().count();
        if rows_told_apart(view, key).await?.is_some_and(|held| held > 1 || own_rows > 1) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The keys that tell a write's rows apart, and in which a rival has one of them. Pairs come last.
fn candidates(own: &[Column], theirs: &[Column]) -> Vec<Key> {
    let is_shared = |key: Key| {
        let own = HashSet::<_>::from_iter(values(own, key).flatten());
        values(theirs, key).flatten().any(|value| own.contains(&value))
    };
    let shared = Vec::from_iter((0..own.len()).filter(|&place| is_shared([place; 2])));
    let pairs = shared.iter().take(MOST_PAIRED).combinations(2).map(|it| [*it[0], *it[1]]);
    let is_candidate = |&key: &Key| values(own, key).all_unique() && is_shared(key);
    shared.iter().map(|&place| [place; 2]).chain(pairs).filter(is_candidate).collect()
}

/// Each row's key, or None if that has a null.
fn values(columns: &[Column], [first, second]: Key) -> impl Iterator<Item = Option<(u64, u64)>> {
    columns[first].iter().zip(&columns[second]).map(|(first, second)| first.zip(*second))
}

/// How many of the table's rows have this key with no null. None if two of those are equal in it.
async fn rows_told_apart(view: &TableView, key: Key) -> Result<Option<usize>> {
    let names = view.shape().names();
    let key = Vec::from_iter(key.iter().dedup().map(|&place| names[place].clone()));
    let reader = Reader::new(view.shape(), &key, None)?;
    let (mut batches, mut seen) =
        (view.read(reader, view.plan(&Filter::ALL).await?), HashSet::new());
    let mut rows = 0;
    while rows < ENOUGH_ROWS
        && let Some(batch) = batches.try_next().await?
    {
        rows += batch.num_rows();
        if !unless_null(batch.columns())?.into_iter().flatten().all(|hash| seen.insert(hash)) {
            return Ok(None);
        }
    }
    Ok(Some(seen.len()))
}

async fn columns(view: &TableView, plan: Plan) -> Result<Vec<Column>> {
    let names = view.shape().names();
    let mut columns = vec![Vec::new(); names.len()];
    let mut batches = view.read(Reader::new(view.shape(), &names, None)?, plan);
    while let Some(batch) = batches.try_next().await? {
        for (column, values) in columns.iter_mut().zip(batch.columns().chunks(1)) {
            column.extend(unless_null(values)?);
        }
    }
    Ok(columns)
}

/// The hash of each row that has no null.
fn unless_null(columns: &[ArrayRef]) -> Result<Column> {
    let nulls = Vec::from_iter(columns.iter().filter_map(Array::logical_nulls));
    let is_whole = |row: usize| nulls.iter().all(|it| it.is_valid(row));
    Ok(row_hashes(columns)?
        .into_iter()
        .enumerate()
        .map(|(row, it)| is_whole(row).then_some(it))
        .collect())
}
