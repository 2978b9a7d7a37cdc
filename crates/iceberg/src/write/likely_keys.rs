//! The columns by which two upserts may have gone, in a table that declares no key.
//!
//! One or two columns are a likely key if they tell apart all the table's rows, and a write's own.

use std::collections::HashSet;

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::{Error, Plan, Result, TableView};
use ledgerline_data::Reader;
use ledgerline_format::Filter;
use xxhash_rust::xxh3::xxh3_64;

/// The hashes of a write's values and its rivals' are held in memory, if there are no more.
const MOST_VALUES: u64 = 4 << 20;
/// Pairs are made of only so many columns.
const MOST_PAIRED: usize = 16;
/// Columns that tell so many of the table's rows apart are taken to tell them all apart.
const ENOUGH_ROWS: usize = 1 << 20;

/// Whether one of a write's rows equals a rival's in a likely key.
pub async fn is_shared(view: &TableView, own: Plan, rivals: Plan) -> Result<bool> {
    let names = view.shape().names();
    let rows = |plan: &Plan| plan.files.iter().map(|live| live.file.rows).sum::<u64>();
    let own_rows = rows(&own);
    if rivals.files.is_empty() || (own_rows + rows(&rivals)) * names.len() as u64 > MOST_VALUES {
        return Ok(false);
    }
    let (own, theirs) = futures::try_join!(columns(view, own), columns(view, rivals))?;
    for key in candidates(&own, &theirs) {
        let key = Vec::from_iter(key.iter().dedup().map(|&place| names[place].clone()));
        // Any column tells one row apart.
        if rows_told_apart(view, &key).await?.is_some_and(|held| held > 1 || own_rows > 1) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The pairs of columns that tell each side's rows apart, and in which the sides share a row.
/// A lone column is paired with itself.
fn candidates(own: &[Vec<u64>], theirs: &[Vec<u64>]) -> Vec<[usize; 2]> {
    let shares_a_value = |&place: &usize| {
        let values = HashSet::<_>::from_iter(&own[place]);
        theirs[place].iter().any(|value| values.contains(value))
    };
    let shared = Vec::from_iter((0..own.len()).filter(shares_a_value));
    let pairs = shared.iter().take(MOST_PAIRED).combinations(2).map(|it| [*it[0], *it[1]]);
    let is_candidate = |key: &[usize; 2]| {
        let both = distinct(own, *key).and_then(|own| Some((own, distinct(theirs, *key)?)));
        both.is_some_and(|(own, theirs)| !own.is_disjoint(&theirs))
    };
    shared.iter().map(|&place| [place; 2]).chain(pairs).filter(is_candidate).collect()
}

/// None if two rows are equal in these columns.
fn distinct(columns: &[Vec<u64>], [first, second]: [usize; 2]) -> Option<HashSet<(&u64, &u64)>> {
    let mut seen = HashSet::new();
    columns[first].iter().zip(&columns[second]).all(|row| seen.insert(row)).then_some(seen)
}

/// None if two of the table's rows are equal in these columns.
async fn rows_told_apart(view: &TableView, key: &[String]) -> Result<Option<usize>> {
    let reader = Reader::new(view.shape(), key, None)?;
    let (mut batches, mut seen) =
        (view.read(reader, view.plan(&Filter::ALL).await?), HashSet::new());
    while seen.len() < ENOUGH_ROWS
        && let Some(batch) = batches.try_next().await?
    {
        if !hashes(batch.columns())?.into_iter().all(|hash| seen.insert(hash)) {
            return Ok(None);
        }
    }
    Ok(Some(seen.len()))
}

/// The hashes of each column's values.
async fn columns(view: &TableView, plan: Plan) -> Result<Vec<Vec<u64>>> {
    let names = view.shape().names();
    let mut columns = vec![Vec::new(); names.len()];
    let mut batches = view.read(Reader::new(view.shape(), &names, None)?, plan);
    while let Some(batch) = batches.try_next().await? {
        for (column, values) in columns.iter_mut().zip(batch.columns().chunks(1)) {
            column.extend(hashes(values)?);
        }
    }
    Ok(columns)
}

/// One for each row.
pub fn hashes(columns: &[ArrayRef]) -> Result<Vec<u64>> {
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
    let rows = RowConverter::new(fields.collect())
        .and_then(|converter| converter.convert_columns(columns))
        .map_err(|error| Error::Unsupported(error.to_string()))?;
    Ok(rows.iter().map(|row| xxh3_64(row.data())).collect())
}
