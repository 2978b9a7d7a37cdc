//! Whether the other tables that a statement has read, its *sources*, still serve for a pass.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline_commit::Backlog;
use ledgerline_format::{Change, Definition};

use super::Revised;
use crate::{Error, Extent, Operation, Result, Table, TableId, Target, Time, Version};

impl Revised {
    /// The sources of which a missed transaction has written or read other rows than the statement did.
    pub(super) async fn sources_ahead(
        &self,
        missed: &Backlog,
        extent: &Extent,
    ) -> Result<Vec<TableId>> {
        let mut ahead = Vec::new();
        for &(Table { id: source, .. }, read) in &extent.sources {
            if let Some(last) = missed.commits.iter().rfind(|it| it.tables.contains(&source))
                && may_have_had(
                    self.base.table(),
                    may_change_rows,
                    source,
                    read,
                    Some(last.mark.time),
                )
                .await?
            {
                ahead.push(source);
            }
        }
        Ok(ahead)
    }

    /// Whether a source gained or changed rows before one of the missed commits, whose writer may have
    /// relied on them.
    pub(super) async fn has_stale_source(&self, missed: &Backlog, extent: &Extent) -> Result<bool> {
        let Some(last) = missed.commits.last() else { return Ok(false) };
        let may_bring_rows = |it: &Change| match it.operation {
            Operation::Delete => false,
            Operation::Overwrite => !it.add.is_empty(),
            _ => may_change_rows(it),
        };
        for &(Table { id: source, .. }, read) in &extent.sources {
            if may_have_had(self.base.table(), may_bring_rows, source, read, Some(last.mark.time))
                .await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether a new start would find the same tables by their names, and its sources no smaller.
/// On a source that is being loaded anew, it would take every row for an orphan.
pub(super) async fn can_start_again(target: &Table, extent: &Extent) -> Result<bool> {
    for table in extent.sources.iter().map(|it| &it.0).chain([target]) {
        match table.lake.writer().table_id(table.name()).await {
            Ok(id) if id == table.id => {}
            Ok(_) | Err(Error::NotFound(_)) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    for &(Table { id: source, .. }, read) in &extent.sources {
        if may_have_had(target, may_shrink, source, read, None).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a table may have had such a change after the version `read`, by `time` or else by now.
async fn may_have_had(
    target: &Table,
    is_such: impl Fn(&Change) -> bool,
    source: TableId,
    read: Version,
    time: Option<Time>,
) -> Result<bool> {
    let logs = target.lake.logs();
    let search = async {
        let mut then = logs.view(source, Target::Latest).await?;
        if let Some(time) = time.filter(|_| then.mark.version > read) {
            then = logs.view(source, Target::AsOf(time)).await?;
        }
        if then.mark.version <= read {
            return Ok(false);
        }
        let mut batches = pin!(then.commits_in(read + 1..=then.mark.version).await?);
        while let Some(commits) = batches.try_next().await? {
            if commits.iter().any(|it| is_such(&it.change)) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    match search.await {
        Err(Error::NotFound(_) | Error::Expired(_)) => Ok(true),
        result => result,
    }
}

fn may_change_rows(change: &Change) -> bool {
    !change.operation.keeps_rows()
}

/// Whether a change may delete or update rows, other than by upserts, or take a name from a column.
fn may_shrink(change: &Change) -> bool {
    use Operation::{Alter, Append, Compact, Delete, Import, Merge, Resolve, Update, Upsert};
    let frees_name =
        |next: &Definition| next.former_names.iter().any(|it| it.until == next.revision);
    change.definition.as_deref().is_some_and(frees_name)
        || match change.operation {
            Alter | Append | Compact | Import | Resolve | Upsert => false,
            Delete | Merge | Update if change.remove.is_empty() && change.kill.is_none() => {
                let added: u64 = change.add.iter().map(|it| it.rows).sum();
                change.by_key.as_ref().is_some_and(|it| it.count > added)
            }
            _ => true,
        }
}
