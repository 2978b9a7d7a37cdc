//! What history says of commits. The log alone does not tell how many rows a large one took away.

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Attached, Commit, Digest, Error, IdSet, Result, TableId};
use ledgerline_manifest::fetch;

use crate::{Logs, Target};

const COMMITS_AT_ONCE: usize = 16;

impl Logs {
    /// Their digests, in which `rows_killed` also counts large sets and the live rows of replaced files.
    pub async fn digests(&self, table: TableId, commits: &[Commit]) -> Result<Vec<Digest>> {
        let digests = Vec::from_iter(commits.iter().map(|commit| self.digest(table, commit)));
        stream::iter(digests).buffered(COMMITS_AT_ONCE).try_collect().await
    }

    async fn digest(&self, table: TableId, commit: &Commit) -> Result<Digest> {
        let digest = Digest::from(commit);
        if commit.change.by_key.is_some()
            || digest.rows_killed.is_some() && !digest.replaces_files()
        {
            return Ok(digest);
        }
        let rows_killed = match Box::pin(self.rows_taken(table, commit)).await {
            // History must still be read, to choose the version to which a damaged table is restored.
            Err(Error::Expired(_) | Error::Corrupt { .. } | Error::Unsupported(_)) => None,
            rows => Some(rows?),
        };
        Ok(Digest { rows_killed, ..digest })
    }

    async fn rows_taken(&self, table: TableId, commit: &Commit) -> Result<u64> {
        let Commit { mark, change, .. } = commit;
        let killed = self.count(table, change.kill.as_ref()).await?.saturating_sub(change.undone);
        if !Digest::from(commit).replaces_files() {
            return Ok(killed);
        }
        let before = self.view(table, Target::Version(mark.version.saturating_sub(1))).await?;
        let removed = before.files_by_id(&change.remove).await?;
        let rows = removed.iter().map(|live| live.file.rows).fold(killed, u64::saturating_add);
        Ok(rows.saturating_sub(self.count(table, change.retire.as_ref()).await?))
    }

    async fn count(&self, table: TableId, ids: Option<&Attached<IdSet>>) -> Result<u64> {
        let Some(ids) = ids else { return Ok(0) };
        Ok(fetch(self.objects(), table, ids).await?.len())
    }
}
