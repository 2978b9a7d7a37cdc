//! The keys in some of a table's files, for a committer, which knows no Parquet.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, TryStreamExt};
use ledgerline_bucket::Objects;
use ledgerline_format::{DataFile, Definition, KeySet, LiveFile, Result, TableId};

use crate::{Reader, Shape, Source, Task, budget, invalid, key_hashes};

/// What a write of all the rows of each file would claim. No file may have been imported.
pub fn file_keys(
    objects: Objects,
    table: TableId,
    definition: Arc<Definition>,
    files: Vec<DataFile>,
) -> BoxFuture<'static, Result<Vec<KeySet>>> {
    Box::pin(Task::spawn(async move {
        budget::check_keys(&files)?;
        let (shape, mut claims) = (Shape::new(definition), vec![Vec::new(); files.len()]);
        let sources = files.into_iter().zip(0..).map(move |(file, id)| {
            let key = file.location.key(table).ok_or_else(|| invalid("a file was imported"))?;
            Ok((LiveFile { id, first_row: 0, file }, Source { objects: objects.clone(), key }))
        });
        let reader = Reader::new(&shape, &shape.key_names(), None)?;
        let mut batches = reader.read_by_file(stream::iter(sources));
        while let Some((id, batch)) = batches.try_next().await? {
            claims[id as usize].extend(key_hashes(&shape, &batch)?.into_iter().map(KeySet::claim));
        }
        Ok(claims.into_iter().map(KeySet::from_iter).collect())
    }))
}
