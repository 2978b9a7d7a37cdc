//! New rows for a table with a key, which they may not double.

use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{
    Batches, Edit, Editing, Error, Filter, Named, Operation, Reason, Result, TransactionTable,
};
use ledgerline_data::{KeyCollector, Shape};

/// By the last definition seen. Only a replace changes a key, and that refuses what went by the old one.
pub async fn has_key(table: &TransactionTable) -> Result<bool> {
    let table = table.table();
    Ok(!table.lake().writer().definition(table.id()).await?.key.is_empty())
}

/// Appends rows to a table that had no key, unless its writer learns meanwhile that it has got one.
pub async fn append(table: &TransactionTable, batches: Batches) -> Result<()> {
    let own = table.clone();
    let check = stream::once(async move {
        if !has_key(&own).await? {
            return Ok(None);
        }
        Err(Error::conflict(own.table().name(), own.table().version().await?, Reason::Definition))
    });
    table.append(batches.chain(check.try_filter_map(|none| ready(Ok(none)))).boxed()).await
}

/// Adds rows, unless a row has one of their keys. A racing write of one of them is a conflict.
pub async fn insert(table: &TransactionTable, batches: Batches) -> Result<()> {
    let edits = batches.map_ok(|rows| Edit {
        removed: RecordBatch::new_empty(Arc::new(Schema::empty())),
        inserted: rows.num_rows() as u64,
        added: Some(rows),
        replaced: None,
    });
    let (operation, named_keys) = (Operation::Append, Named::Keys(Vec::new()));
    let how = Editing {
        operation,
        claims_keys: true,
        named_keys,
        searched: Filter::NONE,
        reads: None,
        located: None,
        alone: None,
    };
    table.edit(how, edits.boxed()).await.map(drop)
}

/// All the rows that a table will have. They end in an error if two have the same key.
pub fn with_distinct_keys(batches: Batches, shape: Shape) -> Result<Batches> {
    if shape.definition().key.is_empty() {
        return Ok(batches);
    }
    let next = async |(mut keys, mut batches, shape): (KeyCollector, Batches, Shape)| {
        let Some(batch) = batches.try_next().await? else { return keys.finish().map(|_| None) };
        keys.add(&shape, &shape.conform_key(&batch)?)?;
        Ok(Some((batch, (keys, batches, shape))))
    };
    Ok(stream::try_unfold((KeyCollector::new(&shape)?, batches, shape), next).boxed())
}
