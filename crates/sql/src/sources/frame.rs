//! Rows of the caller's, which statements read as a table.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::catalog::TableProvider;
use datafusion::datasource::MemTable;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Batches, Lake, Result, Rows};
use ledgerline_data::{slices, weight};

use super::files::{Files, Format};
use super::streams::{Part, Streams, as_in_a_table, pick, require_same};
use crate::spill::{SpillFile, Spilled};
use crate::{failed, invalid};

/// DataFusion's own batches are this long.
const BATCH_ROWS: usize = 8192;

/// Rows that may be read any number of times.
#[derive(Clone, Debug)]
pub struct Frame(Arc<dyn TableProvider>);

impl Frame {
    /// Takes in all the rows, of which there must be at least one batch, though it may be empty.
    /// If they are many for the lake's memory limit, they wait in a temporary file.
    pub async fn new(lake: &Lake, rows: impl Into<Rows>) -> Result<Self> {
        let mut batches = Batches::from(rows.into());
        let first = batches.try_next().await?.ok_or_else(|| invalid("it has no columns"))?;
        let schema = as_in_a_table(first.schema_ref());
        let mut batches = stream::iter([Ok(first)]).chain(batches);
        let (mut held, mut room) = (Vec::new(), lake.memory().read_ahead_bytes());
        let (mut file, mut spilled) = (None, Vec::new());
        while let Some(batch) = batches.try_next().await? {
            require_same(&schema, batch.schema_ref())?;
            for slice in slices(&batch) {
                room = room.saturating_sub(weight(&slice));
                held.extend(short(&pick(&slice, &schema)?));
                if room == 0 {
                    let file = match &mut file {
                        Some(file) => file,
                        None => file.insert(SpillFile::new().map_err(failed)?),
                    };
                    for batch in held.drain(..) {
                        spilled.push(file.write(&batch).map_err(failed)?);
                    }
                }
            }
        }
        if spilled.is_empty() {
            return Ok(Self(Arc::new(MemTable::try_new(schema, vec![held]).map_err(failed)?)));
        }
        Ok(Self(Arc::new(Streams { schema, parts: spilled.into_iter().map(read).collect() })))
    }

    /// A file, or those that a pattern matches, in the format that its extension names.
    pub async fn of_files(lake: &Lake, path: &str) -> Result<Self> {
        let files = Files::find(lake, &[path.to_owned()]).await?;
        Ok(Self(Arc::new(files.read_as(Format::of(path)?)?)))
    }

    pub(super) fn provider(&self) -> Arc<dyn TableProvider> {
        self.0.clone()
    }
}

fn short(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows).step_by(BATCH_ROWS).map(move |first| batch.slice(first, BATCH_ROWS.min(rows - first)))
}

fn read(batch: Spilled) -> Part {
    Arc::new(move |_| stream::iter([batch.read().map_err(failed)]).boxed())
}
