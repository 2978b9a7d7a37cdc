//! An engine's position deletes: which rows of which files they name. They are read, and never kept.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{LiveFile, Plan, TableView};
use ledgerline_data::{ROW_ID_COLUMN, Reader, compute, decode, row_ids};
use ledgerline_format::layout::{self, Load};
use ledgerline_format::{IdSet, RowIds};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;

use super::adopt::refuse;
use super::files::{FileEdit, Folder, READS_AT_ONCE};
use crate::failure::{Result, invalid};

const LONGEST_FILE_BYTES: u64 = 256 << 20;
/// DuckDB puts each delete file beside its data file, wherever it was told to write.
const OF_DUCKDB: &str = "-deletes.parquet";

/// By the URIs of data files.
pub type Positions = BTreeMap<String, IdSet>;

impl Folder<'_> {
    /// Also gives the keys of those delete files that may be deleted once the commit is saved.
    pub async fn positions(self, edit: &FileEdit) -> Result<(Positions, Vec<String>)> {
        let reads = edit.deletes.iter().map(async |uri| {
            let key = self.key_of(uri)?;
            let is_upload = Load::of(&key).is_some();
            if !is_upload && !key.ends_with(OF_DUCKDB) {
                return Err(invalid(format!("{uri} is not where the engine was told to write")));
            }
            let bytes = self.whole(uri, LONGEST_FILE_BYTES).await?;
            let (length, name) = (bytes.len() as u64, uri.clone());
            let positions = compute(length, move || decode(&name, || read(bytes))).await;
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

fn read(bytes: Bytes) -> Result<Positions, ParquetError> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let file = ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, options)?;
    let columns = ProjectionMask::columns(file.parquet_schema(), ["file_path", "pos"]);
    let mut all = Positions::new();
    for batch in file.with_projection(columns).build()? {
        let problem = || ParquetError::General("each row needs a file_path and a pos".into());
        gather(&batch?, &mut all).ok_or_else(problem)?;
    }
    Ok(all)
}

fn gather(batch: &RecordBatch, all: &mut Positions) -> Option<()> {
    let column = |name| batch.column_by_name(name).filter(|it| it.null_count() == 0);
    let paths = column("file_path")?.as_string_opt::<i32>()?;
    let positions = column("pos")?.as_primitive_opt::<Int64Type>()?.values();
    for run in arrow::compute::partition(&[column("file_path")?.clone()]).ok()?.ranges() {
        let rows = all.entry(paths.value(run.start).to_owned()).or_default();
        for position in &positions[run] {
            rows.insert(u64::try_from(*position).ok()?);
        }
    }
    Some(())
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
