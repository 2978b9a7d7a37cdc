//! What an engine's delete files take away. The files themselves never join the table.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use itertools::Itertools;
use ledgerline::{Definition, LiveFile, Operation};
use ledgerline_data::{
    FileBatches, KeyCollector, Reader, Shape, WriteOptions, Writer, key_hashes, pack_keys,
};
use ledgerline_format::{Attached, Bounds, ByKey, Change, DataFile, IdSet, layout};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::files::{DeleteFile, FileEdit, Folder, Names, READS_AT_ONCE, refuse, within};
use super::wish::Wish;
use crate::failure::{Result, invalid, unsupported};

const REWRITES_AT_ONCE: usize = 8;

/// Rows by the URI of their data file and their positions in it.
pub type Positions = BTreeMap<String, IdSet>;

impl Folder<'_> {
    /// The files that an edit adds, and the positions of the older rows that it deletes.
    pub async fn rows_of(
        self,
        shape: &Shape,
        edit: &FileEdit,
    ) -> Result<(Vec<DataFile>, Positions)> {
        let (files, mut positions) = try_join!(self.describe(shape, edit), self.positions(edit))?;
        let mut files = self.without_dead_rows(shape, files, &mut positions).await?;
        files.iter_mut().for_each(|file| file.amends = !positions.is_empty());
        Ok((files, positions))
    }

    /// The append of the rows that a new table, or one that is made anew, begins with.
    pub async fn first_rows(
        self,
        wish: &Wish,
        edit: &FileEdit,
        definition: Arc<Definition>,
    ) -> Result<Change> {
        let (add, positions) = self.rows_of(&Shape::new(definition), edit).await?;
        let by_key = edit.deletes.iter().any(|file| matches!(file.names, Names::Values(_)));
        if by_key || !positions.is_empty() || !edit.removed.is_empty() {
            return Err(invalid("a new table has no rows to delete, but for its own by position"));
        }
        Ok(Change { idempotency_key: wish.idempotency_key(), ..add.into() })
    }

    /// The keys of the delete files that lie among the table's own data files, as DuckDB's do.
    pub fn strays(self, edit: &FileEdit) -> Vec<String> {
        let data = format!("{}/data/", layout::home(self.table.into()));
        let keys = edit.deletes.iter().filter_map(|file| file.uri.strip_prefix(self.lake.uri()));
        let is_stray = |key: &&str| within(key, &data).is_ok_and(|path| path.contains("-deletes."));
        keys.filter(is_stray).map(str::to_owned).collect()
    }

    /// The rows that position delete files and deletion vectors name.
    async fn positions(self, edit: &FileEdit) -> Result<Positions> {
        let reads = Vec::from_iter(edit.deletes.iter().map(|file| self.positions_in(file)));
        let (mut reads, mut all) =
            (stream::iter(reads).buffer_unordered(READS_AT_ONCE), Positions::new());
        while let Some(positions) = reads.try_next().await? {
            for (uri, rows) in positions {
                *all.entry(uri).or_default() |= rows;
            }
        }
        Ok(all)
    }

    async fn positions_in(
        self,
        DeleteFile { uri, bytes, names, .. }: &DeleteFile,
    ) -> Result<Positions> {
        let positions = match names {
            Names::Values(_) => return Ok(Positions::new()),
            Names::Vector { of, range } => {
                let rows =
                    ledgerline::deletion_vector::decode(&self.read(uri, range.clone()).await?);
                rows.map(|rows| Positions::from([(of.clone(), rows)]))
            }
            Names::Positions => {
                let file = self.read(uri, 0..*bytes).await?;
                tokio::task::spawn_blocking(|| decode_positions(file)).await.ok().flatten()
            }
        };
        positions.ok_or_else(|| invalid(format!("the deletes in {uri} cannot be read")))
    }

    /// The keys that equality delete files name.
    pub async fn keys(self, shape: &Shape, edit: &FileEdit) -> Result<Vec<RecordBatch>> {
        let key = &shape.definition().key;
        let mut files = Vec::new();
        for file in &edit.deletes {
            let Names::Values(columns) = &file.names else { continue };
            if !columns.iter().all(|id| key.contains(id))
                || !key.iter().all(|id| columns.contains(id))
            {
                return Err(unsupported("equality deletes must be on exactly the table's key"));
            }
            files.extend((file.rows > 0).then(|| self.as_rows(shape, file)));
        }
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let files = stream::iter(files).buffered(READS_AT_ONCE).try_collect().await?;
        let batches = self.rows(Reader::new(shape, &shape.key_names(), None)?, files)?;
        batches.map(|read| shape.conform_key(&read?.1)).try_collect().await.map_err(refuse)
    }

    /// Makes an append into a change by key. As in Iceberg, that takes the keys' older rows, wherever
    /// they lie by then, and spares the commit's own.
    ///
    /// For subscribers, a file that holds only such keys upserts them, and the other keys are deleted.
    pub async fn by_key(
        self,
        shape: &Shape,
        named: &[RecordBatch],
        change: Change,
    ) -> Result<Change> {
        let mut collector = KeyCollector::new(shape)?;
        named.iter().try_for_each(|batch| collector.add(shape, batch))?;
        let (keys, mut add) = (collector.distinct(), Vec::from_iter(change.add.iter().cloned()));
        let mut written = vec![Vec::new(); add.len()];
        let mut batches = self.rows(Reader::new(shape, &shape.key_names(), None)?, add.clone())?;
        while let Some((file, batch)) = batches.try_next().await.map_err(refuse)? {
            written[file as usize].extend(key_hashes(shape, &batch)?);
        }
        let mut upserted = HashSet::new();
        for (file, hashes) in add.iter_mut().zip(written) {
            file.amends = hashes.iter().all(|hash| keys.hashes().binary_search(hash).is_ok());
            upserted.extend(hashes.into_iter().filter(|_| file.amends));
        }
        let mut deleted = Vec::new();
        for batch in named {
            let is_deleted =
                key_hashes(shape, batch)?.into_iter().map(|it| !upserted.contains(&it));
            deleted.push(
                filter_record_batch(batch, &Vec::from_iter(is_deleted).into()).map_err(invalid)?,
            );
        }
        let deleted = pack_keys(&deleted)?.map(Attached::Inline);
        let operation = match (add.is_empty(), &deleted) {
            (true, _) => Operation::Delete,
            (false, None) => Operation::Upsert,
            (false, Some(_)) => Operation::Merge,
        };
        let by_key =
            ByKey::new(keys.hashes().iter().copied().collect(), shape.definition().revision);
        let (by_key, taken) = (Some(ByKey { deleted, ..by_key }), vec![keys.bounds().clone()]);
        Ok(Change { operation, add: add.into(), by_key, taken, ..change })
    }

    /// An equality delete file is read as a data file is.
    async fn as_rows(self, shape: &Shape, file: &DeleteFile) -> Result<DataFile> {
        Ok(DataFile {
            location: self.locate(&file.uri).await?,
            bytes: file.bytes,
            rows: file.rows,
            revision: shape.definition().revision,
            bounds: Bounds::default(),
            stored_ids: None,
            amends: false,
        })
    }

    /// Takes out of `positions` those that lie in new files, and gives the files without those rows.
    ///
    /// A commit's own rows have no ids yet to be killed by, so their files are written again.
    async fn without_dead_rows(
        self,
        shape: &Shape,
        files: Vec<DataFile>,
        positions: &mut Positions,
    ) -> Result<Vec<DataFile>> {
        let rewrites = files.into_iter().map(|file| {
            let dead = positions.remove(&self.lake.path(self.table, &file.location));
            async move {
                match dead {
                    Some(dead) => self.rewrite(shape, file, dead).await,
                    None => Ok(vec![file]),
                }
            }
        });
        stream::iter(Vec::from_iter(rewrites)).buffered(REWRITES_AT_ONCE).try_concat().await
    }

    async fn rewrite(self, shape: &Shape, file: DataFile, dead: IdSet) -> Result<Vec<DataFile>> {
        let reader = Reader::new(shape, &shape.names(), None)?.without(Arc::new(dead));
        let (folder, options) =
            (self.lake.folder(self.table).await?, WriteOptions::of(shape.definition())?);
        let mut writer = Writer::new(folder, shape.clone(), options)?;
        let mut batches = self.rows(reader, vec![file])?;
        while let Some((_, batch)) = batches.try_next().await.map_err(refuse)? {
            writer.write_shaped(&batch).await?;
        }
        Ok(writer.finish().await?)
    }

    /// Reads files that are not committed. In each, a row's id is its position, and the file's its index.
    fn rows(self, reader: Reader, files: Vec<DataFile>) -> Result<FileBatches> {
        let mut sources = Vec::new();
        for (id, file) in (0..).zip(files) {
            let source = self.lake.source(self.table, &file.location)?;
            sources.push(Ok((LiveFile { id, first_row: 0, file }, source)));
        }
        Ok(reader.read_by_file(stream::iter(sources)))
    }
}

fn decode_positions(file: Bytes) -> Option<Positions> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).ok()?;
    let columns = ProjectionMask::columns(reader.parquet_schema(), ["file_path", "pos"]);
    let mut positions = Positions::new();
    for batch in reader.with_projection(columns).build().ok()? {
        let batch = batch.ok()?;
        let paths = cast(batch.column_by_name("file_path")?, &DataType::Utf8).ok()?;
        let rows = batch.column_by_name("pos")?.as_primitive_opt::<Int64Type>()?;
        let rows = paths.as_string::<i32>().iter().zip(rows);
        for (path, rows) in &rows.chunk_by(|(path, _)| *path) {
            let dead = positions.entry(path?.to_owned()).or_default();
            for (_, position) in rows {
                dead.insert(position?.try_into().ok()?);
            }
        }
    }
    Some(positions)
}
