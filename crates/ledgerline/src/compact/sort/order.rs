//! Puts rows in order, by keys in Arrow's row format, which compare as bytes.

use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::{SortOptions, concat_batches, interleave_record_batch, take_record_batch};
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, Rows, SortField};
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_data::ROW_ID_COLUMN;

use crate::{Result, invalid};

/// Rows in order. With each batch comes what it and its keys take in memory.
pub type Sorted = BoxStream<'static, Result<(RecordBatch, usize)>>;

/// The start of a key, which settles most comparisons.
type Prefix = (u64, u64);

/// Some rows with their keys. It is never empty.
pub struct Piece {
    rows: RecordBatch,
    keys: Rows,
    /// The bytes of each row and its key.
    lengths: Vec<usize>,
}

impl Piece {
    /// Rows count twice, since they are all held while the writer gathers their merged copies.
    pub fn bytes_to_hold(&self) -> usize {
        2 * self.rows.get_array_memory_size() + self.keys.size() + size_of_val(&*self.lengths)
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
    schema: SchemaRef,
    converter: RowConverter,
    places: Vec<usize>,
    batch_bytes: usize,
}

impl Order {
    pub fn new(schema: &SchemaRef, columns: &[String], batch_bytes: usize) -> Result<Self> {
        let names = columns.iter().map(String::as_str).chain([ROW_ID_COLUMN]);
        let places = names.map(|name| schema.index_of(name).map_err(invalid));
        let places = places.collect::<Result<Vec<_>>>()?;
        let kinds = places.iter().map(|place| schema.field(*place).data_type().clone());
        let field = |kind| SortField::new_with_options(kind, SortOptions::default().nulls_last());
        let converter = RowConverter::new(kinds.map(field).collect()).map_err(invalid)?;
        Ok(Self { schema: schema.clone(), converter, places, batch_bytes })
    }

    /// Makes the keys of rows that have these lengths.
    pub fn piece(&self, rows: RecordBatch, mut lengths: Vec<usize>) -> Result<Piece> {
        let columns = Vec::from_iter(self.places.iter().map(|place| rows.column(*place).clone()));
        let keys = self.converter.convert_columns(&columns).map_err(invalid)?;
        lengths.iter_mut().zip(keys.lengths()).for_each(|(length, key)| *length += key);
        Ok(Piece { rows, keys, lengths })
    }

    /// That of an empty batch.
    pub fn room(&self) -> Room {
        Room::new(self.batch_bytes)
    }

    /// Sorts about a batch's worth of rows, which have these lengths. So few stay in a core's cache.
    pub fn sort(&self, slices: &[RecordBatch], lengths: Vec<usize>) -> Result<Piece> {
        let rows = concat_batches(&self.schema, slices).map_err(invalid)?;
        let piece = self.piece(rows, lengths)?;
        let entry = |row| (piece.prefix(row), piece.key(row), row);
        let mut entries = Vec::from_iter((0..piece.lengths.len()).map(entry));
        entries.sort_unstable();
        let places = entries.iter().map(|(.., row)| *row);
        let mut keys = self.converter.empty_rows(entries.len(), piece.keys.lengths().sum());
        places.clone().for_each(|row| keys.push(piece.keys.row(row)));
        let taken = UInt64Array::from_iter_values(places.clone().map(|row| row as u64));
        let rows = take_record_batch(&piece.rows, &taken).map_err(invalid)?;
        Ok(Piece { rows, keys, lengths: places.map(|row| piece.lengths[row]).collect() })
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
        (piece.prefix(row), piece.key(row), row)
    };
    let runs = heads.len();
    let mut entries = Vec::from_iter((0..runs).map(|at| entry(at, heads[at].row)));
    // A tournament, which compares half as often as a heap. Each node holds the run that won there.
    let mut tree = Vec::from_iter((0..runs).chain(0..runs));
    let play = |tree: &mut [usize], entries: &[(Prefix, &[u8], usize)], node: usize| {
        let (left, right) = (tree[2 * node], tree[2 * node + 1]);
        tree[node] = if entries[left] < entries[right] { left } else { right };
    };
    (1..runs).rev().for_each(|node| play(&mut tree, &entries, node));
    let mut places = Vec::new();
    while let Some(&at) = tree.get(1) {
        let ((.., row), lengths) = (entries[at], &heads[at].piece.lengths);
        if !room.takes(lengths[row]) {
            break;
        }
        places.push((at, row));
        if row + 1 == lengths.len() {
            break;
        }
        entries[at] = entry(at, row + 1);
        let mut node = runs + at;
        while node > 1 {
            node /= 2;
            play(&mut tree, &entries, node);
        }
    }
    places
}

/// Counts the bytes of a batch that is being filled.
pub struct Room {
    most: usize,
    used: usize,
}

impl Room {
    fn new(most: usize) -> Self {
        Self { most, used: 0 }
    }

    /// The first row is taken however long it is.
    pub fn takes(&mut self, length: usize) -> bool {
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
