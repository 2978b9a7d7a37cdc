//! One table of a transaction, and the writes to it that may have to be made again.
//!
//! A write that reads nothing goes by the last definition that its process has seen, as it does
//! outside a transaction. The commit is refused if that would change its meaning. The rows of small
//! writes are kept until the definition has been checked, and a large write checks it first.
//!
//! Nothing tells whether such a write came before a change that it missed or after it. So it is made
//! again only if its names mean the same either way. It never goes by a definition that was out of
//! date when its table was opened.

use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::draft::{Draft, Keyed, KeyedWrite, Terms};
use crate::stage::Stager;
use crate::{Missing, Result, Rows, Shape, Staged, Table, invalid};

/// The most that is kept of the rows for one table.
const KEPT_BYTES: usize = 4 << 20;
const KEPT_BATCHES: usize = 16;

/// A write that needs no read.
#[derive(Clone, Debug)]
pub enum Blind {
    Append,
    Upsert,
    Delete,
    Apply { deleted: Option<String> },
}

/// What staging a [`Blind`] write gives.
#[derive(Clone, Debug)]
pub enum Made {
    Files(Vec<Staged>),
    ByKey(KeyedWrite),
}

impl Blind {
    pub async fn stage(&self, stager: Stager, rows: Rows) -> Result<Made> {
        let how = match self {
            Self::Append => return Ok(Made::Files(vec![stager.stage(rows, |_, _| Ok(())).await?])),
            Self::Upsert => Keyed::Upsert,
            Self::Delete => Keyed::Delete,
            Self::Apply { deleted } => Keyed::Apply { deleted: deleted.as_deref() },
        };
        how.stage(stager, rows).await.map(Made::ByKey)
    }
}

/// A write's rows, in memory of their own: their caller may fill its arrays again before the commit.
#[derive(Clone, Debug)]
pub struct Copied {
    batches: Vec<Bytes>,
    missing: Missing,
}

impl Copied {
    /// Gives the rows back, with a copy if they are few.
    pub async fn of(mut rows: Rows) -> Result<(Rows, Option<Self>)> {
        let (mut taken, mut bytes, missing) = (Vec::new(), 0, rows.missing);
        while bytes <= KEPT_BYTES && taken.len() <= KEPT_BATCHES {
            let Some(batch) = rows.batches.try_next().await? else {
                let copy = taken.iter().map(encode).try_collect().ok();
                let copy = copy.map(|batches| Self { batches, missing });
                return Ok((Rows::from(taken).missing(missing), copy));
            };
            bytes += batch.get_array_memory_size();
            taken.push(batch);
        }
        rows.batches = stream::iter(taken).map(Ok).chain(rows.batches).boxed();
        Ok((rows, None))
    }

    pub fn rows(&self) -> Result<Rows> {
        let readers = self.batches.iter().map(|it| StreamReader::try_new(it.as_ref(), None));
        let batches: Result<Vec<_>, _> = readers.flatten_ok().map(|batch| batch?).collect();
        Ok(Rows::from(batches.map_err(invalid)?).missing(self.missing))
    }
}

fn encode(batch: &RecordBatch) -> Result<Bytes, ArrowError> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    writer.into_inner().map(Bytes::from)
}

/// How to make a write again.
#[derive(Debug)]
pub enum Kept {
    /// From its rows.
    Rows(Blind, Copied),
    /// As it was, since its caller staged it.
    Staged(Vec<Staged>),
}

#[derive(Debug)]
pub struct Member {
    table: Table,
    pub draft: Draft,
    /// Whether the table's definition has been read since the transaction began.
    pub is_checked: bool,
    /// If there are any, they are all that the draft holds.
    kept: Vec<(Kept, Terms)>,
    kept_bytes: usize,
}

impl Member {
    pub fn new(table: &Table, draft: Draft) -> Self {
        Self { table: table.clone(), draft, is_checked: false, kept: Vec::new(), kept_bytes: 0 }
    }

    /// Whether a write that is kept may go by a definition that has not been checked.
    pub fn may_keep(&self) -> bool {
        !self.is_checked
            && !self.table.lake.logs().log(self.table.id).is_definition_in_doubt.load(Relaxed)
            && self.kept_bytes <= KEPT_BYTES
            && (self.has_kept() || self.draft.is_untouched())
    }

    pub fn has_kept(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Takes in a write: all of it, or after an error none.
    pub async fn add(&mut self, made: Made, terms: &Terms, kept: Option<Kept>) -> Result<()> {
        let kept = kept.filter(|_| self.may_keep());
        if kept.is_none() {
            self.settle().await?;
        }
        let added = add_to(&mut self.draft, made.clone(), terms).await;
        if added.is_err() && self.draft.has_unbound_reads() {
            // Only an error that comes from the version read can be checked at the commit.
            self.settle().await?;
            Box::pin(self.draft.view()).await?;
            return add_to(&mut self.draft, made, terms).await;
        }
        added?;
        if let Some(Kept::Rows(_, copied)) = &kept {
            self.kept_bytes += copied.batches.iter().map(Bytes::len).sum::<usize>();
        }
        self.kept.extend(kept.map(|kept| (kept, terms.clone())));
        Ok(())
    }

    /// Call it before any other use of the draft. Says whether it made the writes again.
    pub async fn settle(&mut self) -> Result<bool> {
        if self.kept.iter().any(|(kept, _)| matches!(kept, Kept::Rows(..))) {
            return self.check().await;
        }
        self.kept.clear();
        Ok(false)
    }

    /// Reads the definition, and makes the writes again if that answers a change of it.
    pub async fn check(&mut self) -> Result<bool> {
        let latest = self.table.lake.writer().latest_definition(self.table.id).await?;
        let is_stale = self.has_kept() && self.draft.needs_remaking_for(&latest);
        if is_stale {
            self.draft = Box::pin(self.redo(Shape::new(latest))).await?;
        }
        (self.is_checked, self.kept) = (true, Vec::new());
        Ok(is_stale)
    }

    async fn redo(&self, shape: Shape) -> Result<Draft> {
        let mut draft = self.draft.emptied();
        for (kept, terms) in &self.kept {
            let made = match kept {
                Kept::Rows(how, copied) => {
                    let stager = Stager::new(&self.table, Some(shape.clone())).await?;
                    how.stage(stager, copied.rows()?).await?
                }
                Kept::Staged(staged) => Made::Files(staged.clone()),
            };
            add_to(&mut draft, made, terms).await?;
        }
        Ok(draft)
    }
}

/// Boxed, or the futures that await it are nested too deeply for the compiler.
fn add_to<'a>(draft: &'a mut Draft, made: Made, terms: &'a Terms) -> BoxFuture<'a, Result<()>> {
    Box::pin(async move {
        draft.check_terms(terms)?;
        match made {
            Made::Files(staged) => draft.add_staged(staged, terms.since).await?,
            Made::ByKey(written) => draft.add_by_key(written, terms.since).await?,
        }
        draft.set_terms(terms);
        Ok(())
    })
}
