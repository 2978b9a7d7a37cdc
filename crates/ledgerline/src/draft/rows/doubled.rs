//! Keeping the rows of a key in order when one write has several of them.
//!
//! Appends can leave a key in several rows, of which the last is the newest. But rows are written
//! partition by partition, and an update takes them in the order in which it finds them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::concat;
use ledgerline_data::{Reader, RowOrder, Writer, key_hashes};
use ledgerline_format::{DataFile, IdSet, KeySet, RowId};
use serde::{Deserialize, Serialize};

use crate::draft::commit::{REWRITES_AT_ONCE, write_again};
use crate::stage::Stager;
use crate::{LiveFile, Result, invalid};

/// Each layer takes at least one file. An update that needs more is refused.
const MOST_LAYERS: usize = 256;
/// An append is never refused, so it leaves a key's oldest rows in any order if it needs more.
const MOST_APPENDED_LAYERS: usize = 16;
/// An append takes bounded memory, so it closes its files after this many rows and begins others.
const MOST_APPENDED_ROWS: usize = 2 << 20;

/// A row that is written in place of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Successor {
    /// The claim of its key. Keys that share one are only kept in order needlessly.
    pub claim: u64,
    pub replaces: RowId,
    /// How many of the write's rows come before it.
    pub place: u64,
}

/// Moves successors from the places in which they came to those that they have in their writer's files.
/// Gives, for each row of the files, how many came before it.
pub(super) fn locate(
    successors: &mut [Successor],
    order: RowOrder,
    files: &[DataFile],
) -> Vec<usize> {
    let rows = files.iter().map(|file| file.rows as usize).sum();
    let (came, mut places) = (order.arrange(files, Vec::from_iter(0..rows)), vec![0; rows]);
    came.iter().zip(0..).for_each(|(row, place)| places[*row] = place);
    successors.iter_mut().for_each(|it| it.place = places[it.place as usize]);
    came
}

/// A [`Writer`] whose files can have the rows of each key in the order in which they came.
pub(crate) struct OrderedWriter {
    writer: Writer,
    followed: Option<(Stager, RowOrder, Vec<Successor>)>,
    /// The files of the rows that came before the writer's.
    closed: Vec<DataFile>,
}

impl OrderedWriter {
    /// It does so only if keys `may_repeat`.
    pub fn new(stager: &Stager, may_repeat: bool) -> Result<Self> {
        let (mut writer, definition) = (stager.writer()?, stager.shape.definition());
        let follows =
            may_repeat && !definition.key.is_empty() && !definition.partition_by.is_empty();
        let followed = follows.then(|| (stager.clone(), writer.follow_order(), Vec::new()));
        Ok(Self { writer, followed, closed: Vec::new() })
    }

    pub async fn write_shaped(&mut self, rows: &RecordBatch) -> Result<()> {
        if let Some((stager, _, all)) = &self.followed
            && all.len() >= MOST_APPENDED_ROWS
        {
            let next = Self::new(stager, true)?;
            self.closed = Box::pin(std::mem::replace(self, next).finish()).await?;
        }
        if let Some((stager, _, all)) = &mut self.followed {
            let keys = key_hashes(&stager.shape, rows)?.into_iter().map(KeySet::claim);
            let places = keys.zip(all.len() as u64..);
            all.extend(places.map(|(claim, place)| Successor { claim, replaces: place, place }));
        }
        self.writer.write_shaped(rows).await
    }

    pub async fn finish(self) -> Result<Vec<DataFile>> {
        let files = self.writer.finish().await?;
        let Some((stager, order, mut all)) = self.followed.filter(|_| files.len() > 1) else {
            return Ok(concat([self.closed, files]));
        };
        locate(&mut all, order, &files);
        Ok(concat([self.closed, keep_last_in_order(&stager, files, all).await?]))
    }
}

/// The same rows, in files that have at least the last 16 of each key in order.
pub(super) async fn keep_last_in_order(
    stager: &Stager,
    files: Vec<DataFile>,
    successors: Vec<Successor>,
) -> Result<Vec<DataFile>> {
    let layers = layers(successors, &files, MOST_APPENDED_LAYERS);
    Box::pin(write_layers(stager, files, &layers)).await
}

/// The same rows, in files that have those of each key in the order of the rows that they replace.
/// Also gives the places that the rows had, in their new order.
pub(super) async fn keep_order(
    stager: &Stager,
    files: Vec<DataFile>,
    successors: Vec<Successor>,
) -> Result<(Vec<DataFile>, Vec<IdSet>)> {
    let layers = layers(successors, &files, MOST_LAYERS + 1);
    if layers.len() > MOST_LAYERS {
        return Err(invalid(
            "a key is in hundreds of rows, whose order this write cannot keep: \
             upsert that key first, which leaves it one row",
        ));
    }
    Ok((write_layers(stager, files, &layers).await?, layers))
}

/// For a write that is too large to keep in order: fails if its files have a key twice. It holds
/// about `most` keys at a time.
pub(super) async fn require_no_doubles(
    stager: &Stager,
    files: &[DataFile],
    most: u64,
) -> Result<()> {
    let (shape, rows) = (&stager.shape, files.iter().map(|file| file.rows).sum::<u64>());
    let passes = u128::from(rows.div_ceil(most.max(1)));
    for pass in 0..passes {
        let reader = Reader::new(shape, &shape.key_names(), None)?;
        let (mut batches, mut keys) = (stager.table.read(reader, numbered(files)), Vec::new());
        while let Some((_, batch)) = batches.try_next().await? {
            keys.extend(key_hashes(shape, &batch)?.into_iter().filter(|it| it % passes == pass));
        }
        keys.sort_unstable();
        if !keys.is_sorted_by(|a, b| a < b) {
            return Err(invalid(
                "a key is in several rows, and this write is too large to keep their order: change \
                 fewer keys at a time, or upsert such keys first, which leaves each one row",
            ));
        }
    }
    Ok(())
}

/// Gives each row its place in these files for an id.
pub(super) fn numbered(files: &[DataFile]) -> Vec<LiveFile> {
    let number = |next: &mut u64, file: &DataFile| {
        let first_row = std::mem::replace(next, *next + file.rows);
        Some(LiveFile { id: first_row, first_row, file: file.clone() })
    };
    files.iter().scan(0, number).collect()
}

async fn write_layers(
    stager: &Stager,
    files: Vec<DataFile>,
    layers: &[IdSet],
) -> Result<Vec<DataFile>> {
    if layers.len() == 1 {
        return Ok(files);
    }
    let mut pieces = Vec::new();
    for layer in layers.iter().cloned().map(Arc::new) {
        for live in numbered(&files) {
            if layer.range_cardinality(live.row_range()) > 0 {
                pieces.push(rows_of(stager, live, layer.clone()));
            }
        }
    }
    stream::iter(pieces).buffered(REWRITES_AT_ONCE).try_concat().await
}

/// Files with those of a file's rows that are `wanted`.
async fn rows_of(stager: &Stager, live: LiveFile, wanted: Arc<IdSet>) -> Result<Vec<DataFile>> {
    if wanted.range_cardinality(live.row_range()) == live.file.rows {
        return Ok(vec![live.file]);
    }
    let reader = Reader::new(&stager.shape, &stager.shape.names(), None)?.only(wanted);
    let rows = stager.table.read(reader, vec![live.clone()]).map_ok(|(_, batch)| batch);
    write_again(stager.clone(), &live.file, rows.boxed()).await
}

/// Parts the places of these files' rows into as few sets as put each key's in order, one set after another.
/// If a key needs more than the `most`, its oldest rows share the first.
fn layers(mut successors: Vec<Successor>, files: &[DataFile], most: usize) -> Vec<IdSet> {
    successors.sort_unstable();
    let (mut first, mut later) = (IdSet::new(), BTreeMap::<usize, IdSet>::new());
    first.insert_range(0..files.iter().map(|file| file.rows).sum());
    for rows in successors.chunk_by(|a, b| a.claim == b.claim) {
        let runs = || rows.chunk_by(|older, newer| older.place < newer.place);
        for (layer, run) in runs().skip(1 + runs().count().saturating_sub(most)).enumerate() {
            for row in run {
                first.remove(row.place);
                later.entry(layer).or_default().insert(row.place);
            }
        }
    }
    [first].into_iter().chain(later.into_values()).collect()
}
