//! What the commits between two loads appended. Only the log knows, as compaction takes files away.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline::{Error, LiveFile, Result, TableView, Version};
use ledgerline_format::IdSet;

use super::history::Operation;

/// The table property that says how many commits a load reads at most, to find their appends.
const MOST_COMMITS: &str = "ledgerline.incremental-commits";
const USUAL_MOST_COMMITS: u64 = 10_000;

pub struct Appends {
    /// In the order of their commits. None if they are unknown.
    pub files: Option<Vec<LiveFile>>,
    /// What the other commits did, if there were any.
    pub rest: Option<Operation>,
}

impl Appends {
    pub const UNKNOWN: Self = Self { files: None, rest: Some(Operation::Overwrite) };

    /// Those after a version, up to `view`. Unknown if the commits are too many, or have expired.
    pub async fn after(version: Version, view: &TableView) -> Result<Self> {
        let most = view.definition().properties.get(MOST_COMMITS).and_then(|it| it.parse().ok());
        if view.version() - version > most.unwrap_or(USUAL_MOST_COMMITS) {
            return Ok(Self::UNKNOWN);
        }
        match Self::read(version, view).await {
            Err(Error::Expired(_)) => Ok(Self::UNKNOWN),
            result => result,
        }
    }

    async fn read(version: Version, view: &TableView) -> Result<Self> {
        let (mut files, mut rest) = (Vec::new(), None);
        let mut batches = pin!(view.log_view().commits_after(version).await?);
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                match Operation::of(&commit.change) {
                    Operation::Append => files.extend(commit.added()),
                    other => rest = rest.max(Some(other)),
                }
            }
        }
        Ok(Self { files: Some(files), rest })
    }

    pub fn known(&self) -> &[LiveFile] {
        self.files.as_deref().unwrap_or_default()
    }

    pub fn ids(&self) -> IdSet {
        self.known().iter().map(|live| live.id).collect()
    }
}
