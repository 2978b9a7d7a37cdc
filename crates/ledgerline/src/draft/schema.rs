//! Adding and widening columns in the commit that brings their values.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_data::evolve;

use super::{Draft, Keyed};
use crate::{Definition, Result, Rows, Table};

impl Draft {
    /// If `handle` merges schemas, makes room for the columns of these rows, and hands them back.
    /// The room is kept only if their write succeeds.
    pub async fn fit(
        &mut self,
        handle: &Table,
        rows: Rows,
        how: Option<Keyed<'_>>,
    ) -> Result<Rows> {
        let marks = match how {
            Some(Keyed::Delete) => return Ok(rows),
            _ if !handle.merges_schema => return Ok(rows),
            Some(Keyed::Apply { deleted }) => deleted,
            _ => None,
        };
        let Rows(mut batches) = rows;
        let Some(first) = batches.try_next().await? else { return Ok(Vec::new().into()) };
        let columns = first.schema_ref().fields().iter();
        let columns =
            Vec::from_iter(columns.filter(|it| Some(it.name().as_str()) != marks).cloned());
        let merge = |from: &Definition| {
            // However many writes of a draft add to it, it makes one revision.
            let revision = from.revision - u32::from(self.merging.is_some());
            let from = Definition { revision, ..from.clone() };
            let next = evolve::revise(&from, |next| evolve::merge(next, &columns))?;
            Result::<_>::Ok((next.fields != from.fields).then(|| Arc::new(next)))
        };
        let mut next = merge(self.stager().await?.shape.definition())?;
        if next.is_some() && self.merging.is_none() && self.base.is_none() {
            // Another writer may have added the columns since this process last looked.
            next = merge(&*self.table.definition().await?)?;
        }
        self.merging = next.or(self.merging.take());
        Ok(Rows::stream(stream::iter([Ok(first)]).chain(batches)))
    }

    pub fn forget_failed_write(&mut self) {
        self.merging.clone_from(&self.merged);
    }

    /// Gives up its new definition if another writer has committed the very same, and says so.
    pub(super) async fn share_definition(&mut self) -> bool {
        let latest = self.table.definition().await.ok();
        let is_shared = self.merged.is_some() && self.merged == latest;
        self.merged.take_if(|_| is_shared).is_some()
    }
}
