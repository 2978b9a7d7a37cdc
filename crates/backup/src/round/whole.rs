//! What must hold before a round is saved, beyond each log being sound by itself.

use ledgerline_cleanup::check_has_verdicts;
use ledgerline_format::backup::Round;
use ledgerline_format::{Catalog, Error, LogId, Result, layout};

use super::{Copier, tables};
use crate::cut::Cut;
use crate::log::{LogCopy, overtaken};
use crate::outside::{needs_outside, refusal};
use crate::transfer::each;

impl Copier {
    /// Fails if one staged log shows that the original has lost the end of another, or all of it.
    pub(super) fn check_agreement(&self, cut: &Cut) -> Result<()> {
        let (catalog, told) = (&cut.lake.catalog, &self.logs[&LogId::Lake].told);
        for table in tables(catalog) {
            let log = &self.logs[&table.into()];
            if log.is_gone() || self.transfer.source.objects().stopped_at(log.id).is_some() {
                if catalog.dropped.contains_key(&table) {
                    continue;
                }
                let name = catalog.name_of(table).unwrap_or_default();
                let why = format!("the damaged table {name:?} is partly dropped: drop it again");
                return Err(Error::Unavailable(why));
            }
            let state = log.state();
            let has_parts = told.saved.get(&table).is_none_or(|it| state.has_heard_of(*it));
            if !has_parts || state.definitions().next().is_none() {
                return Err(Error::missing(&layout::segment(log.id, state.position + 1)));
            }
            check_has_verdicts(&cut.lake, state)?;
        }
        Ok(())
    }

    /// Fails if the backup would lack rows that lie outside the lake, unless it was told to leave them.
    pub(super) async fn check_inside(&mut self, catalog: &Catalog, last: &Round) -> Result<()> {
        self.logs.values_mut().for_each(|log| log.recall_imports(last));
        each(Vec::from_iter(self.logs.values_mut().map(LogCopy::note_pinned_imports))).await?;
        let mut lacking = Vec::new();
        for table in
            Vec::from_iter(tables(catalog).filter(|_| !self.transfer.options.leave_outside))
        {
            let Some(log) = self.logs.get_mut(&table.into()).filter(|it| it.may_need_outside())
            else {
                continue;
            };
            match needs_outside(&self.transfer.source, table).await {
                Ok(true) => lacking.push(table),
                Ok(false) => log.is_all_inside = true,
                Err(Error::NotFound(_)) => {}
                Err(Error::Expired(_)) => return Err(overtaken(log.id)),
                Err(error) => return Err(error),
            }
        }
        if lacking.is_empty() { Ok(()) } else { Err(refusal(catalog, &lacking)) }
    }
}
