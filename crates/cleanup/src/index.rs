//! Cleaning the key index. It is derived, so a mistake here costs time and never an answer.

use std::time::Duration;

use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Definition, Filter, Result, TableId};
use ledgerline_keys::{Indexes, Live, Sizes};
use ledgerline_log::{Head, Target};

use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};

/// A part that no root lists may belong to a run that is still being written, for this long.
const LONGEST_BUILD: Duration = Duration::from_hours(1);

impl Sweep<'_> {
    /// Has erased keys and damaged runs taken out of the index, and deletes the parts that its root
    /// does not list. Deletes it all if the table is dropped or has turned it off.
    pub async fn sweep_index(
        &mut self,
        table: TableId,
        head: &Head,
        definition: &Definition,
    ) -> Result<()> {
        let listing = Listing::all(table.into(), "index/");
        // Only a new definition can have taken a key away.
        if definition.key.is_empty() && definition.revision == 0 {
            return Ok(());
        } else if head.state.table.dropped || !definition.has_key_index() {
            return self.delete_listed(Kind::Metadata, listing, |_, _| true).await;
        }
        let index = Indexes::new(self.objects.clone(), Sizes::USUAL).of(table);
        let (before, mut listed) = (self.now() - LONGEST_BUILD, index.part_names().await?);
        if !listed.is_empty() && !self.options.dry_run {
            let view = self.logs.view(table, Target::Latest).await?;
            let live = Live { version: view.mark.version, files: view.files(&Filter::ALL).await? };
            if self.is_full(&head.state) {
                index.drop_damaged(&live).await?;
            }
            index.scrub(&live).await?;
            listed = index.part_names().await?;
        }
        // A part that was named under a clock far ahead has only the store's date, if that.
        let young = before..self.objects.now_or_later() + LONGEST_BUILD;
        let is_garbage = |key: &str, modified| {
            let name = layout::file_name(table.into(), Area::Index, key);
            name.filter(|name| !listed.contains(name)).is_some_and(|name| {
                name.stamp < before || name.stamp >= young.end && !young.contains(&modified)
            })
        };
        self.delete_listed(Kind::Metadata, listing, is_garbage).await
    }
}
