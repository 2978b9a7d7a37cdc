//! What the commits between two loads appended. Only the log knows, as compaction takes files away.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline::{Error, LiveFile, Result, TableView};
use ledgerline_data::evolve;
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

    /// Those after `before`, or from the start, up to `view`. Unknown if the commits are too many, or have expired.
    pub async fn after(before: Option<&TableView>, view: &TableView) -> Result<Self> {
        let version = before.map_or(0, TableView::version);
        let most = view.definition().properties.get(MOST_COMMITS).and_then(|it| it.parse().ok());
        if view.version() - version > most.unwrap_or(USUAL_MOST_COMMITS) {
            return Ok(Self::UNKNOWN);
        }
        match Self::read(before, view).await {
            Err(Error::Expired(_)) => Ok(Self::UNKNOWN),
            result => result,
        }
    }

    async fn read(before: Option<&TableView>, view: &TableView) -> Result<Self> {
        let (mut files, mut rest) = (Vec::new(), None);
        let mut definitions = Vec::from_iter(before.map(|it| it.definition().clone()));
        let after = before.map_or(0, TableView::version);
        let mut batches = pin!(view.log_view().commits_after(after).await?);
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                definitions.extend(commit.change.definition.clone());
                match Operation::of(&commit.change) {
                    Operation::Append => files.extend(commit.added()),
                    other => rest = rest.max(Some(other)),
                }
            }
        }
        // After a restore, a column may be narrower than it was when they were written.
        let fields = &view.definition().fields;
        let is_readable = definitions.iter().all(|then| evolve::can_read(fields, &then.fields));
        Ok(Self { files: (is_readable || files.is_empty()).then_some(files), rest })
    }

    pub fn known(&self) -> &[LiveFile] {
        self.files.as_deref().unwrap_or_default()
    }

    pub fn ids(&self) -> IdSet {
        self.known().iter().map(|live| live.id).collect()
    }
}
