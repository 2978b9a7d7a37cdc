//! An engine's position deletes: which rows of which files they name. They are read, and never kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, LiveFile, Plan, TableView};
use ledgerline_data::budget::{self, Tally};
use ledgerline_data::{ROW_ID_COLUMN, Reader, compute, decode, decode_footer, row_ids};
use ledgerline_format::layout::{self, Load};
use ledgerline_format::{IdSet, RowIds};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};

use super::adopt::refuse;
use super::files::{FileEdit, Folder, READS_AT_ONCE};
use crate::failure::{Result, invalid};

const LONGEST_FILE_BYTES: u64 = 256 << 20;
const BATCH_ROWS: usize = 1024;
/// What a set of rows takes for its file, and for each stretch of 65,536 rows that it has any of.
const ENTRY_BYTES: u64 = 128;
/// DuckDB puts each delete file beside its data file, wherever it was told to write.
const OF_DUCKDB: &str = "-deletes.parquet";

/// By the URIs of data files.
pub type Positions = BTreeMap<String, IdSet>;

impl Folder<'_> {
    /// Also gives the keys of those delete files that may be deleted once the commit is saved.
    pub async fn positions(self, edit: &FileEdit) -> Result<(Positions, Vec<String>)> {
        let tally = &Tally::new("this commit's delete files", 2 * budget::most_kept());
        let reads = edit.deletes.iter().map(async |uri| {
            let key = self.key_of(uri)?;
            let is_upload = Load::of(&key).is_some();
            if !is_upload && !key.ends_with(OF_DUCKDB) {
                return Err(invalid(format!("{uri} is not where the engine was told to write")));
            }
            let bytes = self.whole(uri, LONGEST_FILE_BYTES).await?;
            let positions = read(uri, bytes, tally).await;
            // An older lake may list a data file of any name in the folder of uploads.
            let uploads = format!("{}/{}", layout::home(self.table.into()), layout::FOREIGN);
            Ok((
                positions.map_err(refuse)?,
                (is_upload || !key.starts_with(&uploads)).then_some(key),
            ))
        });
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(READS_AT_ONCE);
        let (mut all, mut keys) = (Positions::new(), Vec::new());
        while let Some((positions, key)) = reads.try_next().await? {
            positions.into_iter().for_each(|(uri, rows)| *all.entry(uri).or_default() |= rows);
            keys.extend(key);
        }
        Ok((all, keys))
    }
}

async fn read(uri: &str, bytes: Bytes, tally: &Tally) -> ledgerline::Result<Positions> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let metadata =
        decode(uri, || ArrowReaderMetadata::try_new(decode_footer(&bytes)?.into(), options))?;
    let columns = ProjectionMask::columns(metadata.parquet_schema(), ["file_path", "pos"]);
    let (file, mut all) = (Arc::new(bytes), Positions::new());
    for (index, group) in metadata.metadata().row_groups().iter().enumerate() {
        let leaves = (0..group.num_columns()).filter(|leaf| columns.leaf_included(*leaf));
        let range = |leaf| decode(uri, || Ok::<_, Error>(group.column(leaf).byte_range()));
        let ranges =
            leaves.map(|leaf| range(leaf).map(|(at, bytes)| (leaf, at..at.saturating_add(bytes))));
        let weight = budget::weigh(uri, (&file, group), ranges.collect::<Result<Vec<_>, _>>()?)?;
        let _turn = weight.turn().await?;
        let batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata((*file).clone(), metadata.clone())
                .with_row_groups(vec![index])
                .with_projection(columns.clone())
                .with_batch_size(weight.rows_at_once(BATCH_ROWS));
        let (uri, tally) = (uri.to_owned(), tally.clone());
        let effort = group.num_rows().unsigned_abs().saturating_mul(8).max(file.len() as u64);
        let gather_all = move || {
            let mut batches = decode(&uri, || batches.build())?;
            while let Some(batch) = decode(&uri, || batches.next().transpose())? {
                let unfit = || Error::corrupt(&uri, "each row needs a file_path and a pos");
                tally.add(gather(&batch, &mut all).ok_or_else(unfit)?)?;
            }
            Ok(all)
        };
        all = compute(effort, gather_all).await?;
    }
    Ok(all)
}

/// Says at most how many bytes that has added.
fn gather(batch: &RecordBatch, all: &mut Positions) -> Option<u64> {
    let column = |name| batch.column_by_name(name).filter(|it| it.null_count() == 0);
    let paths = column("file_path")?.as_string_opt::<i32>()?;
    let positions = column("pos")?.as_primitive_opt::<Int64Type>()?.values();
    let mut bytes = 2 * positions.len() as u64;
    for run in arrow::compute::partition(&[column("file_path")?.clone()]).ok()?.ranges() {
        let path = paths.value(run.start);
        bytes += if all.contains_key(path) { 0 } else { ENTRY_BYTES + path.len() as u64 };
        let (rows, mut last) = (all.entry(path.to_owned()).or_default(), None);
        for position in &positions[run] {
            let (position, stretch) =
                (u64::try_from(*position).ok()?, position.unsigned_abs() >> 16);
            if last.replace(stretch) != Some(stretch) {
                let mut near = rows.iter();
                near.advance_to(stretch << 16);
                bytes +=
                    if near.next().is_some_and(|it| it >> 16 == stretch) { 0 } else { ENTRY_BYTES };
            }
            rows.insert(position);
        }
    }
    Some(bytes)
}

/// Fails if a position is beyond the last of so many rows.
pub fn check_within(uri: &str, positions: &IdSet, rows: u64) -> Result<()> {
    match positions.max().is_none_or(|last| last < rows) {
        true => Ok(()),
        false => Err(invalid(format!("a delete file names a row that {uri} lacks"))),
    }
}

/// The ids of the rows at some positions of these files, taken as one.
pub async fn ids_at(view: &TableView, files: &[LiveFile], positions: &IdSet) -> Result<IdSet> {
    let (mut ids, mut start) = (IdSet::new(), 0);
    for live in files {
        let here = start..start + live.file.rows;
        if let RowIds::Counted(_) = live.row_ids() {
            let mut from_start = positions.iter();
            from_start.advance_to(start);
            let named = from_start.take_while(|position| here.contains(position));
            ids.extend(named.map(|position| live.first_row + (position - start)));
        } else {
            let reader = Reader::new(view.shape(), &[ROW_ID_COLUMN.to_owned()], None)?;
            let mut batches =
                view.read(reader, Plan { files: vec![live.clone()], ..Plan::default() });
            while let Some(batch) = batches.try_next().await? {
                let named =
                    (start..).zip(row_ids(&batch)).filter(|(at, _)| positions.contains(*at));
                ids.extend(named.map(|(_, id)| id));
                start += batch.num_rows() as u64;
            }
        }
        start = here.end;
    }
    Ok(ids)
}
