//! A run: the files of one range of ids, in blocks.
//!
//! Blocks in order of id serve any filter on a column that follows load order. If partitions do
//! not, the run holds its files a second time, in order of partition. A reader takes whichever
//! order costs it fewer bytes.

use std::cmp::Ordering;

use bytes::Bytes;
use ledgerline_format::codec;
use ledgerline_format::{Bounds, ColumnId, IdSet, LiveFile, Result, Run, Summary, Totals, Value};
use serde::{Deserialize, Serialize};

use crate::block::{AnyBlock, Block};
use crate::columns::{BoundsColumns, Numbers};
use crate::pieces::{PieceBuilder, Pieces, Span};
use crate::wanted::Wanted;

/// A run's summary is in every root, so it covers no more columns than this.
const ROOT_COLUMNS: usize = 32;

/// The last frame of a run of several blocks.
#[derive(Serialize, Deserialize)]
struct Index {
    by_id: Order,
    by_partition: Option<Order>,
}

codec::kinds!(b'X' => Index);

/// The place and summary of each block of one order.
#[derive(Default, Serialize, Deserialize)]
struct Order {
    starts: Numbers,
    ends: Numbers,
    lowest_ids: Numbers,
    highest_ids: Numbers,
    shortest: Numbers,
    bounds: BoundsColumns,
}

impl Order {
    fn push(&mut self, span: Span, summary: &Summary) {
        let row = self.starts.as_slice().len();
        self.starts.set(row, span.start);
        self.ends.set(row, span.end);
        self.lowest_ids.set(row, *summary.ids.start());
        self.highest_ids.set(row, *summary.ids.end());
        self.shortest.set(row, summary.shortest);
        self.bounds.set(row, &summary.bounds);
    }

    /// The blocks that may list a wanted file which is not `gone`.
    fn spans(&self, wanted: Option<&Wanted>, gone: &IdSet) -> Option<Vec<Span>> {
        let mut spans = Vec::new();
        for (row, start) in self.starts.as_slice().iter().enumerate() {
            let ids = self.lowest_ids.get(row)?..=self.highest_ids.get(row)?;
            let shortest = self.shortest.get(row)?;
            if wanted.is_none_or(|wanted| wanted.may_be_at(&ids, shortest, &self.bounds, row))
                && gone.range_cardinality(ids.clone()) <= ids.end().saturating_sub(*ids.start())
            {
                spans.push(*start..self.ends.get(row)?);
            }
        }
        Some(spans)
    }
}

impl Index {
    fn cheapest(&self, wanted: Option<&Wanted>, gone: &IdSet) -> Option<Vec<Span>> {
        let by_id = self.by_id.spans(wanted, gone)?;
        let (Some(order), Some(_)) = (&self.by_partition, wanted) else { return Some(by_id) };
        let cost = |spans: &Vec<Span>| {
            spans.iter().map(|span| u128::from(span.end.saturating_sub(span.start))).sum::<u128>()
        };
        [by_id, order.spans(wanted, gone)?].into_iter().min_by_key(cost)
    }
}

impl Pieces<'_> {
    /// What `extract` makes of each wanted file that a run lists, removed or not, in any order.
    pub async fn search<T>(
        self,
        run: &Run,
        wanted: &Wanted<'_>,
        extract: impl Fn(&Block, usize) -> Option<T> + Sync,
    ) -> Result<Vec<T>> {
        let each = |block: Block, rows: Vec<usize>| -> Option<Vec<T>> {
            rows.into_iter().map(|row| extract(&block, row)).collect()
        };
        let found = self.search_by_block(run, wanted, &IdSet::new(), each).await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// What `extract` makes of each block and its wanted rows. It may pass over files that are `gone`.
    pub async fn search_by_block<T>(
        self,
        run: &Run,
        wanted: &Wanted<'_>,
        gone: &IdSet,
        extract: impl Fn(Block, Vec<usize>) -> Option<T> + Sync,
    ) -> Result<Vec<T>> {
        let search = |AnyBlock(block)| {
            let rows = wanted.rows_of(&block, block.ids().len());
            rows.and_then(|rows| extract(block, rows)).ok_or_else(|| self.malformed(&run.piece))
        };
        let spans = self.blocks_for(run, Some(wanted), gone).await?;
        self.read(&run.piece, &spans, &search).await
    }

    /// The ids that a run lists. They need no reading if they have no gaps.
    pub async fn listed_ids(self, run: &Run) -> Result<IdSet> {
        let (mut listed, ids) = (IdSet::new(), run.summary.ids.clone());
        if ids.end().checked_sub(*ids.start()) == run.listed.checked_sub(1) {
            listed.insert_range(ids);
        } else {
            let ids = |AnyBlock(block)| Ok(block.ids().to_vec());
            let spans = self.all_blocks(run).await?;
            listed.extend(self.read(&run.piece, &spans, &ids).await?.into_iter().flatten());
        }
        Ok(listed)
    }

    /// All of a run's blocks, in order of id.
    pub async fn blocks(self, run: &Run) -> Result<Vec<Block>> {
        self.read(&run.piece, &self.all_blocks(run).await?, &|AnyBlock(block)| Ok(block)).await
    }

    /// Reads every frame of a run, and checks that each order lists as many files as it should.
    pub async fn check_run(self, run: &Run) -> Result<()> {
        let mut orders = vec![Some(self.all_blocks(run).await?)];
        let index = self.index::<Index>(&run.piece).await?;
        orders.extend(
            index
                .and_then(|index| index.by_partition)
                .map(|order| order.spans(None, &IdSet::new())),
        );
        for spans in orders {
            let spans = spans.ok_or_else(|| self.malformed(&run.piece))?;
            let count = |block: Block| Ok(block.ids().len() as u64);
            if self.read(&run.piece, &spans, &count).await?.iter().sum::<u64>() != run.listed {
                return Err(self.malformed(&run.piece));
            }
        }
        Ok(())
    }

    async fn all_blocks(self, run: &Run) -> Result<Vec<Span>> {
        self.blocks_for(run, None, &IdSet::new()).await
    }

    async fn blocks_for(
        self,
        run: &Run,
        wanted: Option<&Wanted<'_>>,
        gone: &IdSet,
    ) -> Result<Vec<Span>> {
        match self.index::<Index>(&run.piece).await? {
            Some(index) => index.cheapest(wanted, gone).ok_or_else(|| self.malformed(&run.piece)),
            None => Ok(std::iter::once(0..run.piece.bytes).collect()),
        }
    }

    /// Writes a run of the files in `stack`, which are in order of id. None if there are none.
    pub async fn write_run(self, stack: Stack, partition_by: &[ColumnId]) -> Result<Option<Run>> {
        let summaries = || stack.blocks.iter().map(|(_, summary)| summary);
        let Some(mut summary) = summaries().cloned().reduce(|all, next| join(&all, &next)) else {
            return Ok(None);
        };
        summary.bounds.0.sort_by_key(|bounds| !partition_by.contains(&bounds.column));
        summary.bounds.0.truncate(ROOT_COLUMNS);

        let mut builder = PieceBuilder::default();
        let by_id = stack.write(&mut builder).await;
        if stack.blocks.len() > 1 {
            let key = partition_by.iter().filter(|column| stack.is_scattered(**column));
            let by_partition =
                stack.write_sorted(&Vec::from_iter(key.copied()), &mut builder).await;
            builder.push(&Index { by_id, by_partition }).await;
        }
        let (piece, live) = (self.write(builder).await?, stack.totals);
        Ok(Some(Run { piece, summary, listed: live.files, live }))
    }
}

/// The blocks of a run that has yet to be written.
pub struct Stack {
    block_files: usize,
    blocks: Vec<(Block, Summary)>,
    totals: Totals,
}

impl Stack {
    pub fn new(block_files: usize) -> Self {
        Self { block_files, blocks: Vec::new(), totals: Totals::default() }
    }

    pub fn push(&mut self, live: LiveFile) {
        self.totals = self.totals + Totals::from(&live);
        let summary = |live: LiveFile| Summary {
            ids: live.id..=live.id,
            shortest: live.file.bytes,
            bounds: live.file.bounds,
        };
        match self.blocks.last_mut().filter(|(block, _)| block.ids().len() < self.block_files) {
            Some((block, so_far)) => {
                block.push(&live);
                *so_far = join(so_far, &summary(live));
            }
            None => {
                let mut block = Block::default();
                block.push(&live);
                self.blocks.push((block, summary(live)));
            }
        }
    }

    async fn write(&self, builder: &mut PieceBuilder) -> Order {
        let mut order = Order::default();
        for (block, summary) in &self.blocks {
            order.push(builder.push(block).await, summary);
        }
        order
    }

    /// Writes the same files in order of the columns in `key`, unless there are none.
    async fn write_sorted(&self, key: &[ColumnId], builder: &mut PieceBuilder) -> Option<Order> {
        if key.is_empty() {
            return None;
        }
        let blocks = self.blocks.iter().map(|(block, _)| block);
        let mut rows = Vec::from_iter(
            blocks.flat_map(|block| (0..block.ids().len()).map(move |row| (block, row))),
        );
        for column in key.iter().rev() {
            rows.sort_by_cached_key(|(block, row)| {
                rank(block.bounds.of(*row, *column).and_then(|bounds| bounds.min))
            });
            tokio::task::yield_now().await;
        }
        let mut order = Order::default();
        for rows in rows.chunks(self.block_files) {
            let mut one = Self::new(self.block_files);
            rows.iter().filter_map(|(block, row)| block.file(*row)).for_each(|live| one.push(live));
            for (block, summary) in &one.blocks {
                order.push(builder.push(block).await, summary);
            }
        }
        Some(order)
    }

    /// Whether order of id does little to keep this column's values together.
    fn is_scattered(&self, column: ColumnId) -> bool {
        let range = |(_, Summary { bounds, .. }): &(Block, Summary)| ends(bounds, column);
        let ranges = Vec::from_iter(self.blocks.iter().filter_map(range));
        let overlap = |(a, b): &(&(Value, Value), &(Value, Value))| a.0 < b.1 && b.0 < a.1;
        // Neighbours overlap even in load order, because writers race.
        let overlaps = ranges.iter().zip(ranges.iter().skip(2)).filter(overlap).count();
        overlaps * 4 >= self.blocks.len()
    }
}

fn ends(bounds: &Bounds, column: ColumnId) -> Option<(Value, Value)> {
    let bounds = bounds.get(column)?;
    bounds.min.clone().zip(bounds.max.clone())
}

/// A total order that agrees with the order of values of one kind.
fn rank(value: Option<Value>) -> Option<(i128, Bytes)> {
    Some(match value? {
        Value::Int(int) => (int.into(), Bytes::new()),
        Value::Wide(wide) => (wide, Bytes::new()),
        Value::Float(float) => {
            let size = i128::from(float.abs().to_bits());
            (if float.total_cmp(&0.0) == Ordering::Less { -size } else { size }, Bytes::new())
        }
        Value::Bytes(bytes) => (0, bytes),
    })
}

fn join(a: &Summary, b: &Summary) -> Summary {
    Summary {
        ids: *a.ids.start().min(b.ids.start())..=*a.ids.end().max(b.ids.end()),
        shortest: a.shortest.min(b.shortest),
        bounds: a.bounds.union(&b.bounds),
    }
}
