//! The files that a table has adopted as its own, which lie outside the lake.

use std::pin::pin;

use async_trait::async_trait;
use futures::TryStreamExt;
use ledgerline_bucket::Objects;
use ledgerline_commit::Writer;
use ledgerline_format::{Adoption, Error, Filter, LiveFile, Location, Result, TableId, layout};
use ledgerline_log::Head;

use crate::sweep::{Kind, Sweep};

/// A cleaner's way out of its lake.
#[async_trait]
pub trait Outside: Sync {
    /// The folder that a table adopted. None if it is not that table's to clean.
    async fn folder(&self, table: TableId, adoption: &Adoption) -> Result<Option<Objects>>;
}

/// What a cleaner works through.
#[derive(Clone, Copy)]
pub struct Cleaner<'a> {
    /// The lake.
    pub writer: &'a Writer,
    /// Without it, a table whose adopted files are due cannot be cleaned.
    pub outside: Option<&'a dyn Outside>,
}

impl<'a> From<&'a Writer> for Cleaner<'a> {
    fn from(writer: &'a Writer) -> Self {
        Self { writer, outside: None }
    }
}

impl Sweep<'_> {
    /// Deletes those of these files that the table has adopted and owns.
    pub async fn delete_adopted(
        &mut self,
        table: TableId,
        head: &Head,
        files: &[(Location, u64)],
    ) -> Result<()> {
        let Some(adoption) = owned(head) else { return Ok(()) };
        let owned = files.iter().filter_map(|(at, bytes)| Some((adoption.owned_uri(at)?, *bytes)));
        let owned = Vec::from_iter(owned);
        if owned.is_empty() {
            return Ok(());
        }
        // A lake that is or was a backup has copies of them.
        let copies = Vec::from_iter(owned.iter().map(|(uri, _)| layout::imported(table, uri)));
        if !self.options.dry_run {
            self.objects.delete(&copies).await?;
        }
        if self.is_backup {
            return Ok(());
        }
        let no_way = || Error::InvalidInput(format!("this cleaner cannot reach {}", adoption.root));
        let outside = self.outside.ok_or_else(no_way)?;
        let Some(objects) = outside.folder(table, adoption).await? else { return Ok(()) };
        let key = |(uri, bytes): (&str, _)| (uri[adoption.root.len()..].to_owned(), bytes);
        self.delete_in(&objects, Kind::Data, owned.into_iter().map(key).collect()).await
    }

    /// Deletes all that a table owns outside the lake, while its log still says which those are.
    pub async fn purge_adopted(&mut self, table: TableId, head: &Head) -> Result<()> {
        if owned(head).is_none() {
            return Ok(());
        }
        let floor = head.floors.checkpoint();
        let mut manifests = vec![self.log.base(floor).await?.manifest.clone()];
        for pin in head.state.table.released.values() {
            manifests.push(self.logs.pinned(&self.log, pin).await?.base.manifest.clone());
        }
        let mut files = Vec::new();
        let mut note = |live: LiveFile| {
            files.extend(
                live.file.location.import_hash().map(|_| (live.file.location, live.file.bytes)),
            );
        };
        for manifest in manifests {
            self.logs
                .manifests()
                .files(table, &manifest, &[], &Filter::ALL)
                .await?
                .into_iter()
                .for_each(&mut note);
        }
        let first = floor.map_or(0, |floor| floor.mark.version.saturating_add(1));
        let mut batches = pin!(self.log.commits(head, first..=head.state.table.mark.version));
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                commit.added().chain(commit.change.revive.iter().cloned()).for_each(&mut note);
            }
        }
        self.delete_adopted(table, head, &files).await
    }
}

fn owned(head: &Head) -> Option<&Adoption> {
    head.state.table.definition.as_ref()?.adoption.as_deref().filter(|adoption| adoption.owned)
}
