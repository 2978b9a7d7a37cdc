//! The columns that a write with `merge_schema` needs, before any commit has saved them.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Fields};
use futures::{TryStreamExt, stream};
use ledgerline_data::{Shape, Spool, evolve, foreign, slices, untyped};
use ledgerline_format::Premise;
use serde::{Deserialize, Serialize};

use crate::draft::omissions::NOTES_COLUMN;
use crate::{Definition, Missing, Result, Rows};

/// A definition to write by, and the saved one that it was made from.
///
/// Another writer may give the same revision, and the same ids, to other columns. So whatever is
/// written by it must keep it at hand, and is committed either with it or after a translation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grown {
    pub saved: Arc<Definition>,
    /// The next revision after `saved`, or that one itself if it has all that is needed.
    pub definition: Arc<Definition>,
}

impl Grown {
    pub fn of(saved: Arc<Definition>) -> Self {
        Self { definition: saved.clone(), saved }
    }

    /// Whether a commit must save its definition.
    pub fn is_new(&self) -> bool {
        self.covers(self.definition.revision)
    }

    /// Whether something of this revision, in a write that it belongs to, went by unsaved columns.
    pub fn covers(&self, revision: u32) -> bool {
        revision > self.saved.revision
    }

    pub fn shape(&self) -> Shape {
        Shape::new(self.definition.clone())
    }

    /// One that holds rows of these columns too. Its fields so far keep their ids.
    pub fn with<'a>(&self, given: impl IntoIterator<Item = &'a Fields>) -> Result<Self> {
        let next = evolve::revise(&self.saved, |next| {
            *next = Definition { revision: next.revision, ..Definition::clone(&self.definition) };
            given.into_iter().try_for_each(|fields| foreign::merge_as_spelt(next, fields))
        })?;
        Ok(match next.fields == self.definition.fields {
            true => self.clone(),
            false => Self { saved: self.saved.clone(), definition: Arc::new(next) },
        })
    }
}

/// A write's rows, taken to their end so that all their columns are known before a file is written.
pub(crate) struct Gathered {
    spool: Spool,
    /// Those of each batch that have types.
    pub columns: Vec<Fields>,
    /// The same, with those that have none.
    given: Vec<Fields>,
}

impl Gathered {
    /// `deleted` names a column that is not meant for the table.
    pub async fn of(rows: &mut Rows, deleted: Option<&str>) -> Result<Self> {
        let is_column = |field: &&FieldRef| {
            let name = field.name().as_str();
            name != NOTES_COLUMN && Some(name) != deleted
        };
        let (mut spool, mut given) = (Spool::default(), Vec::new());
        while let Some(batch) = rows.batches.try_next().await? {
            ledgerline_data::RangeIndex::refuse(batch.schema_ref())?;
            let fields = batch.schema_ref().fields().iter().filter(is_column).cloned().collect();
            if given.last() != Some(&fields) {
                given.push(fields);
            }
            slices(&batch).filter(|it| it.num_rows() > 0).try_for_each(|it| spool.push(it))?;
        }
        Ok(Self { spool, columns: given.iter().map(untyped::typed).collect(), given })
    }

    /// A name that they give would be added again if its field lost it. A null that is left out for
    /// want of a column would replace a value if there were one.
    pub fn premise(&self, grown: &Grown, missing: Missing) -> Premise {
        let is_given = |name: &str| self.columns.iter().any(|it| it.find(name).is_some());
        let given = grown.saved.fields.iter().filter(|column| is_given(&column.name));
        let fields = given.flat_map(|column| evolve::all_fields(from_ref(column)));
        let shape = grown.shape();
        let kept = self.given.iter().filter(|_| missing == Missing::Keep);
        let left_out = kept.flat_map(|it| untyped::unknown(it, shape.schema().fields()));
        Premise {
            named: fields.map(|field| (field.id, grown.saved.revision)).collect(),
            no_column: left_out.collect(),
            ..Premise::default()
        }
    }

    /// The rows again. A new column or field with no type has only nulls, so it is left out.
    pub fn rows(self, shape: Shape) -> Rows {
        let trim = move |batch: RecordBatch| {
            untyped::trimmed(&batch.into(), shape.schema().fields()).map(RecordBatch::from)
        };
        Rows::stream(stream::iter(self.spool.batches().map(move |batch| trim(batch?))))
    }
}
