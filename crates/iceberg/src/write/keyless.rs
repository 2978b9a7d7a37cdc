//! An engine's new rows in a table with no key, which may be those of an upsert that found none.
//!
//! No key tells the log that two of those are of one row. So the catalog looks at what each has
//! missed. A plain native append or a stream's batch read nothing, and may as well have come after it.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::TryStreamExt;
use ledgerline::{
    Error, LiveFile, Operation, Plan, Reason, Result, Table, TableView, Target, Version,
};
use ledgerline_data::{Reader, row_hashes};
use ledgerline_format::{Bounds, Change, DataFile, Filter};

use super::likely_keys;
use super::rewrite::MOST_BOUNDS;
use crate::failure::Failure;

/// A table sets this to `true` if no engine upserts into it.
pub const BLIND_APPENDS: &str = "ledgerline.blind-appends";

/// What is known of a write.
pub enum Evidence {
    /// Its statement scanned the table, so any new row may be one that it looked for.
    Scanned,
    /// Only its new rows. Their key is taken to be as many of the first columns as tell them apart,
    /// from each other and from the rows that it saw, or else any of the [`likely_keys`].
    Rows(Vec<DataFile>),
}

pub struct Doubt {
    table: Table,
    seen: Version,
    evidence: Evidence,
    /// The commits up to this version have been found harmless.
    looked: AtomicU64,
    has_failed: AtomicBool,
}

impl Doubt {
    pub fn of(now: &TableView, seen: Version, evidence: Evidence) -> Self {
        Self {
            table: now.table().clone(),
            seen,
            evidence,
            looked: seen.into(),
            has_failed: false.into(),
        }
    }

    pub fn arises_in(now: &TableView) -> bool {
        let is_blind = now.definition().properties.get(BLIND_APPENDS);
        now.definition().key.is_empty()
            && !is_blind.is_some_and(|it| it.eq_ignore_ascii_case("true"))
    }

    /// Fails if a commit since the last look may have brought one of its rows.
    pub async fn look(&self) -> Result<()> {
        let view = self.table.view(Target::Latest).await?;
        let rivals = match rivals(&view, self.looked.load(Relaxed)).await {
            Err(Error::Expired(_)) => None,
            rivals => rivals?,
        };
        let may_double = match &self.evidence {
            _ if self.has_failed.load(Relaxed) => true,
            Evidence::Scanned => rivals.is_none_or(|it| !it.files.is_empty()),
            Evidence::Rows(own) => {
                let (files, of_upserts) = rivals.map(|it| (it.files, it.of_upserts)).unzip();
                let theirs = Plan { files: of_upserts.unwrap_or_default(), ..Plan::default() };
                // The first rows of a new table all look like keys.
                let is_first_row = self.seen == 0 && own.iter().map(|it| it.rows).sum::<u64>() == 1;
                self.shares_a_key(&view, own, files).await?
                    || !is_first_row && likely_keys::is_shared(&view, plan_of(own), theirs).await?
            }
        };
        if may_double {
            self.has_failed.store(true, Relaxed);
            return Err(Error::conflict(self.table.name(), view.version(), Reason::ReadChanged));
        }
        self.looked.store(view.version(), Relaxed);
        Ok(())
    }

    /// What the engine is told, if a look has failed.
    pub fn refusal(&self) -> Option<Failure> {
        self.has_failed.load(Relaxed).then(|| Failure::Outdated(format!(
                "since this job loaded {:?}, another write has added rows that may be the same as its \
                 own, and the table has no key to tell. Load the table again, and redo the write. If \
                 engines only append to it, set its property {BLIND_APPENDS} to true",
                self.table.name()
        )))
    }

    async fn shares_a_key(
        &self,
        view: &TableView,
        own: &[DataFile],
        rivals: Option<Vec<LiveFile>>,
    ) -> Result<bool> {
        let (names, first) = (view.shape().names(), view.definition().fields.first());
        let of_first = |file: &DataFile| {
            Bounds(first.and_then(|it| file.bounds.get(it.id)).cloned().into_iter().collect())
        };
        let bounds = Vec::from_iter(own.iter().map(of_first));
        let within = Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds));
        let mut theirs = match rivals {
            Some(files) => Plan { files, ..Plan::default() },
            None => view.plan(&within).await?,
        };
        theirs.files.retain(|live| within.may_match(&live.file.bounds));
        if theirs.files.is_empty() {
            return Ok(false);
        }
        let own = plan_of(own);
        for width in 1..=names.len() {
            let key = &names[..width];
            let (mut keys, mut shared, mut is_unique) = (HashSet::new(), HashSet::new(), true);
            each_hash(view, key, own.clone(), |hash| is_unique &= keys.insert(hash)).await?;
            each_hash(view, key, theirs.clone(), |hash| shared.extend(keys.take(&hash))).await?;
            if shared.is_empty() {
                break;
            }
            if is_unique {
                let old = match self.table.view(Target::Version(self.seen)).await {
                    Err(Error::Expired(_)) => return Ok(true),
                    seen => seen?.plan(&within).await?,
                };
                each_hash(view, key, old, |hash| _ = shared.remove(&hash)).await?;
                if !shared.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn plan_of(own: &[DataFile]) -> Plan {
    let files = own.iter().map(|file| LiveFile { id: 0, first_row: 0, file: file.clone() });
    Plan { files: files.collect(), ..Plan::default() }
}

/// The files that were added by writes which may have read.
#[derive(Default)]
struct Rivals {
    files: Vec<LiveFile>,
    /// All but those of overwrites that took no row away. An upsert that finds no row appends.
    of_upserts: Vec<LiveFile>,
}

/// Those after a version. None after a restore, when any row may be new.
async fn rivals(view: &TableView, after: Version) -> Result<Option<Rivals>> {
    let mut rivals = Rivals::default();
    let mut batches = pin!(view.log_view().commits_after(after).await?);
    while let Some(commits) = batches.try_next().await? {
        for commit in commits {
            match commit.change.operation {
                Operation::Restore(_) => return Ok(None),
                Operation::Compact | Operation::Resolve | Operation::Import => {}
                Operation::Append if !may_be_an_upsert(&commit.change) => {}
                _ if commit.change.replaces.is_some() && commit.change.taken.is_empty() => {
                    rivals.files.extend(commit.added())
                }
                _ => {
                    rivals.files.extend(commit.added());
                    rivals.of_upserts.extend(commit.added());
                }
            }
        }
    }
    Ok(Some(rivals))
}

/// Whether an append's writer had read the table, or is an engine but no stream.
fn may_be_an_upsert(append: &Change) -> bool {
    append.has_read
        || append.token.is_none() && append.idempotency_key.is_some() && !append.spent.is_empty()
}

async fn each_hash(
    view: &TableView,
    columns: &[String],
    plan: Plan,
    mut take: impl FnMut(u64),
) -> Result<()> {
    let mut batches = view.read(Reader::new(view.shape(), columns, None)?, plan);
    while let Some(batch) = batches.try_next().await? {
        row_hashes(batch.columns())?.into_iter().for_each(&mut take);
    }
    Ok(())
}
