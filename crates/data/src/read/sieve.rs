//! Reading a filter's columns first, and of the other columns only the rows that pass.
//!
//! A sieve only saves work: the rows that pass it are read and tested as any are. So wherever it
//! fails, or passes too many rows to be worth it, the whole row group is read instead.

use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Int64Type, SchemaRef};
use ledgerline_format::{Field, IdSet, Result};

use super::{EARLY_BYTES, Group, OpenFile, PACED_ROWS, Reader};
use crate::budget::Weight;
use crate::conform::Conform;
use crate::footer::{Chunk, Fetched, decoded_bytes};
use crate::ids::members;
use crate::shape::plain_schema;
use crate::types::Form;
use crate::work::{compute, decode};
use crate::{Formula, Keys, Shape};

/// Picking out one row costs about as much as decoding so many.
const ROWS_A_PICK: u64 = 64;
/// Other columns that are shorter than this are read at once.
const LEAST_SAVING_BYTES: u64 = 128 << 10;
/// A sieve is given up once it has been of no use in so many more row groups than it has helped in.
const MOST_MISSES: isize = 4;

/// A test of a few columns, which every wanted row passes.
#[derive(Debug)]
pub struct Sieve {
    fields: Vec<Field>,
    schema: SchemaRef,
    test: Arc<dyn Formula>,
    misses: AtomicIsize,
}

impl Reader {
    /// May leave out the rows for which `test` is not true. It is given batches of `fields` alone,
    /// which may hold dead rows, and it must always say the same of a row.
    pub fn sifting(mut self, fields: Vec<Field>, test: Arc<dyn Formula>) -> Self {
        let (schema, misses) = (plain_schema(&fields), AtomicIsize::default());
        self.sieves.push(Arc::new(Sieve { fields, schema, test, misses }));
        self
    }
}

impl Group {
    /// Narrows it to the few rows that may be wanted, if it can. Gives what it fetched for that.
    pub(super) async fn sift(mut self, all: &[Chunk]) -> Result<(Self, Option<Fetched>)> {
        let open = self.open.clone();
        let OpenFile { reader, file, footer, .. } = &*open;
        if self.picked.is_some() {
            return Ok((self, None));
        }
        if let Some(only) = reader.only.as_ref().filter(|_| file.file.stored_ids.is_none()) {
            if only.range_cardinality(self.ids.clone()) <= self.most_picks() {
                let (mut ids, all) = (only.iter(), self.ids.clone());
                ids.advance_to(all.start);
                self.pick(ids.take_while(|id| *id < all.end).map(|id| id - all.start).collect());
            }
            return Ok((self, None));
        }
        let sieve = reader.sieves.iter().rfind(|it| it.misses.load(Relaxed) < MOST_MISSES);
        let Some(sieve) = sieve.cloned() else { return Ok((self, None)) };
        let find = |field| reader.origin(file).find(footer.fields(), 0, field);
        let Some(roots) = sieve.fields.iter().map(find).collect::<Option<Vec<_>>>() else {
            return Ok((self, None));
        };
        let chunks = footer.chunks(self.index, &roots)?;
        let tested = decoded_bytes(&chunks);
        let others = decoded_bytes(all).saturating_sub(tested);
        if others < LEAST_SAVING_BYTES.max(tested) || footer.bytes_to_fetch(&chunks) > EARLY_BYTES {
            return Ok((self, None));
        }
        let fetched = footer.fetch(&chunks).await?;
        compute(self.effort(&chunks), move || {
            self.open.footer.check_and_keep(self.index, &chunks, &fetched)?;
            let weight = self.open.footer.weigh(self.index, &chunks, &fetched)?;
            let light = Some(weight).filter(|it| !it.is_heavy());
            let passed = light.and_then(|it| self.passing(&sieve, &roots, fetched.clone(), it));
            sieve.misses.fetch_add(if passed.is_some() { -1 } else { 1 }, Relaxed);
            passed.into_iter().for_each(|rows| self.pick(rows));
            Ok((self, Some(fetched)))
        })
        .await
    }

    /// The rows that pass a sieve, if they are few. Any error is left for the whole read to find.
    fn passing(
        &self,
        sieve: &Sieve,
        roots: &[usize],
        fetched: Fetched,
        weight: Weight,
    ) -> Option<Vec<u64>> {
        let OpenFile { reader, file, footer, .. } = &*self.open;
        let conform = Conform { origin: reader.origin(file), form: Form::Plain };
        let mut decoder = self
            .decoder(roots, fetched, footer.metadata.clone(), weight.rows_at_once(PACED_ROWS))
            .ok()?;
        let (mut passed, mut seen) = (Vec::new(), 0);
        while let Some(stored) = decode(&footer.source.key, || decoder.next().transpose()).ok()? {
            let batch = conform.batch(&stored, &sieve.fields, &sieve.schema).ok()?;
            let answers = sieve.test.test(&batch).ok()?;
            let rows = answers.values().set_indices().filter(|row| answers.is_valid(*row));
            passed.extend(rows.map(|row| seen + row as u64));
            seen += stored.num_rows() as u64;
            if passed.len() as u64 > self.most_picks() {
                return None;
            }
        }
        (seen == self.unread.end).then_some(passed)
    }

    fn most_picks(&self) -> u64 {
        (self.ids.end - self.ids.start) / ROWS_A_PICK
    }

    /// Parquet's reader has passed over rows wrongly in some encodings, so it is trusted only in ours.
    fn pick(&mut self, rows: Vec<u64>) {
        let OpenFile { footer, roots, .. } = &*self.open;
        if rows.is_empty() || footer.has_checksums && footer.can_skip_in(self.index, roots) {
            (self.unread, self.picked) = (0..rows.len() as u64, Some(rows));
        }
    }
}

/// Passes the rows that have one of some keys.
#[derive(Debug)]
pub struct HasKey(pub Shape, pub Arc<Keys>);

impl Formula for HasKey {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        Ok(Arc::new(BooleanArray::from(self.1.find(&self.0, batch)?)))
    }
}

/// Passes the rows that have one of some ids.
#[derive(Debug)]
pub struct HasId(pub Arc<IdSet>);

impl Formula for HasId {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let ids = batch.column(0).as_primitive::<Int64Type>();
        Ok(Arc::new(BooleanArray::from(members(ids.values(), &self.0))))
    }
}
