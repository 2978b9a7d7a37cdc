//! Puts rows in order, by keys in Arrow's row format, which compare as bytes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrow::array::RecordBatch;
use arrow::compute::{SortOptions, interleave_record_batch};
use arrow::datatypes::Schema;
use arrow::row::{RowConverter, Rows, SortField};
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_data::{ROW_ID_COLUMN, compute};

use crate::{Result, invalid};

/// Rows in order. With each batch comes what it and its keys take in memory.
pub type Sorted = BoxStream<'static, Result<(RecordBatch, usize)>>;

/// The start of a key, which settles most comparisons.
type Prefix = (u64, u64);
/// A row that is being sorted: its prefix, its piece, and its place in that.
type Entry = (Prefix, u32, u32);

/// Some rows with their keys. It is never empty.
pub struct Piece {
    rows: RecordBatch,
    keys: Rows,
    /// The bytes of each row and its key.
    lengths: Vec<usize>,
}

impl Piece {
    /// What a sort needs beyond the rows themselves.
    pub fn bytes_to_sort(&self) -> usize {
        // Sorting the entries takes half as much again.
        self.keys.size() + self.lengths.len() * (size_of::<usize>() + size_of::<Entry>() * 3 / 2)
    }

    fn key(&self, row: usize) -> &[u8] {
        self.keys.row(row).data()
    }

    fn prefix(&self, row: usize) -> Prefix {
        let key = self.key(row);
        let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
        let start = u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded));
        ((start >> 64) as u64, start as u64)
    }
}

/// The columns to sort by, and how much to give at a time.
pub struct Order {
    converter: RowConverter,
    places: Vec<usize>,
    batch_bytes: usize,
}

impl Order {
    pub fn new(schema: &Schema, columns: &[String], batch_bytes: usize) -> Result<Self> {
        let names = columns.iter().map(String::as_str).chain([ROW_ID_COLUMN]);
        let places = names.map(|name| schema.index_of(name).map_err(invalid));
        let places = places.collect::<Result<Vec<_>>>()?;
        let kinds = places.iter().map(|place| schema.field(*place).data_type().clone());
        let field = |kind| SortField::new_with_options(kind, SortOptions::default().nulls_last());
        let converter = RowConverter::new(kinds.map(field).collect()).map_err(invalid)?;
        Ok(Self { converter, places, batch_bytes })
    }

    /// Makes the keys of rows that have these lengths.
    pub fn piece(&self, rows: RecordBatch, mut lengths: Vec<usize>) -> Result<Piece> {
        let columns = Vec::from_iter(self.places.iter().map(|place| rows.column(*place).clone()));
        let keys = self.converter.convert_columns(&columns).map_err(invalid)?;
        lengths.iter_mut().zip(keys.lengths()).for_each(|(length, key)| *length += key);
        Ok(Piece { rows, keys, lengths })
    }

    /// How many rows of these lengths make the next batch.
    pub fn rows_in_a_batch(&self, lengths: impl Iterator<Item = usize>) -> usize {
        let mut room = Room::new(self.batch_bytes);
        lengths.take_while(|length| room.takes(*length)).count()
    }

    /// Sorts rows that are all in memory.
    pub async fn sort(&self, pieces: Vec<Piece>) -> Result<Sorted> {
        let effort = pieces.iter().map(Piece::bytes_to_sort).sum::<usize>() as u64;
        let batch_bytes = self.batch_bytes;
        compute(effort, move || {
            let mut places = places_in_order(&pieces).peekable();
            Ok(stream_of(batch_bytes, move |room| {
                let next = || places.next_if(|(at, row)| room.takes(pieces[*at].lengths[*row]));
                gather(pieces.iter(), &Vec::from_iter(std::iter::from_fn(next)))
            }))
        })
        .await
    }

    /// Merges runs that are each in order. It holds one piece of each.
    pub fn merge(&self, runs: Vec<impl Iterator<Item = Result<Piece>> + Send + 'static>) -> Sorted {
        let (mut unread, mut heads) = (runs, Vec::new());
        stream_of(self.batch_bytes, move |room| {
            for mut rest in unread.drain(..) {
                heads.extend(rest.next().transpose()?.map(|piece| Head { piece, row: 0, rest }));
            }
            let places = least_rows(&heads, room);
            let batch = gather(heads.iter().map(|head| &head.piece), &places);
            places.iter().for_each(|(at, _)| heads[*at].row += 1);
            let spent = heads.extract_if(.., |head| head.row == head.piece.lengths.len());
            unread.extend(spent.map(|head| head.rest));
            batch
        })
    }
}

fn places_in_order(pieces: &[Piece]) -> impl Iterator<Item = (usize, usize)> + use<> {
    let mut entries = Vec::with_capacity(pieces.iter().map(|piece| piece.lengths.len()).sum());
    for (at, piece) in (0..).zip(pieces) {
        entries.extend((0..piece.lengths.len()).map(|row| (piece.prefix(row), at, row as u32)));
    }
    let key = |(_, at, row): &Entry| pieces[*at as usize].key(*row as usize);
    // The stable sort is quick on rows that are largely in order, as after an earlier compaction.
    entries.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| key(a).cmp(key(b))));
    entries.into_iter().map(|(_, at, row)| (at as usize, row as usize))
}

/// How far a merge has read one run.
struct Head<R> {
    piece: Piece,
    row: usize,
    rest: R,
}

/// The places of the next rows of a merge, until there is no room or one of the pieces ends.
fn least_rows<R>(heads: &[Head<R>], room: &mut Room) -> Vec<(usize, usize)> {
    let entry = |at: usize, row| {
        let piece = &heads[at].piece;
        Reverse((piece.prefix(row), piece.key(row), at, row))
    };
    let mut heap = BinaryHeap::from_iter((0..heads.len()).map(|at| entry(at, heads[at].row)));
    let mut places = Vec::new();
    while let Some(mut least) = heap.peek_mut() {
        let Reverse((.., at, row)) = *least;
        if !room.takes(heads[at].piece.lengths[row]) {
            break;
        }
        places.push((at, row));
        if row + 1 == heads[at].piece.lengths.len() {
            break;
        }
        *least = entry(at, row + 1);
    }
    places
}

/// Counts the bytes of a batch that is being filled.
struct Room {
    most: usize,
    used: usize,
}

impl Room {
    fn new(most: usize) -> Self {
        Self { most, used: 0 }
    }

    /// The first row is taken however long it is.
    fn takes(&mut self, length: usize) -> bool {
        let fits = self.used == 0 || self.used + length <= self.most;
        self.used += if fits { length } else { 0 };
        fits
    }
}

fn gather<'a>(
    pieces: impl Iterator<Item = &'a Piece>,
    places: &[(usize, usize)],
) -> Result<Option<RecordBatch>> {
    let batches = Vec::from_iter(pieces.map(|piece| &piece.rows));
    let batch = (!places.is_empty()).then(|| interleave_record_batch(&batches, places));
    batch.transpose().map_err(invalid)
}

/// The batches that `fill` makes until it gives none.
///
/// It runs in the caller's task and seldom yields. Sorts that gave their rows side by side would
/// fill all their writers at once, which takes half as much memory again.
fn stream_of(
    batch_bytes: usize,
    fill: impl FnMut(&mut Room) -> Result<Option<RecordBatch>> + Send + 'static,
) -> Sorted {
    let batches = stream::try_unfold(fill, move |mut fill| async move {
        tokio::task::coop::consume_budget().await;
        let mut room = Room::new(batch_bytes);
        Ok(fill(&mut room)?.map(|batch| ((batch, room.used), fill)))
    });
    batches.boxed()
}
