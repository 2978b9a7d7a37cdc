//! The writer's own check of a write for conflicts, when it has missed more commits than a committer keeps.
//!
//! Recent commits are in the head. For older ones the checkpoints' write sets stand in, and the log
//! itself is read only where they cannot tell.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::conflict::{self, Unfetched};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Basis, Change, Checkpoint, Error, FileName, Filter, LogId, Refusal, Result, STRETCH, Version,
    WriteSet, check_write,
};
use ledgerline_log::{Head, Log};
use ledgerline_manifest::fetch;
use tokio::sync::Semaphore;

use crate::{Edit, Writer, explain};

const STRETCHES_AT_ONCE: usize = 8;
const WRITE_SETS_AT_ONCE: usize = 128;
/// One set may be the million keys of another merge.
const SETS_AT_ONCE: usize = 32;
/// One replay of the log has hundreds of requests under way.
const REPLAYS_AT_ONCE: usize = 2;

impl Writer {
    /// Fails unless what a transaction read of each table still holds. It then all held at once, just
    /// before this call, so a transaction that writes nothing is serializable with no record.
    pub async fn validate_reads(&self, mut edits: Vec<Edit>) -> Result<()> {
        let validate = async |edit: &mut Edit| {
            let head = self.logs().settled(&self.logs().log(edit.table)).await?;
            if !head.state.table.exists() {
                return Err(explain(&edit.name, Refusal::NoTable));
            }
            for seen in edit.basis.iter().flat_map(|basis| &basis.seen) {
                seen.check(&head.state.table).map_err(|refusal| explain(&edit.name, refusal))?;
            }
            self.catch_up_to(&head, edit).await
        };
        try_join_all(edits.iter_mut().map(validate)).await.map(drop)
    }

    /// Checks an edit against the commits since its basis, and moves its basis up to the head.
    pub(crate) async fn catch_up(&self, edit: &mut Edit) -> Result<()> {
        if edit.basis.is_none() {
            return Ok(());
        }
        self.catch_up_to(&*self.logs().log(edit.table).refresh().await?, edit).await
    }

    /// Checks an edit against the commits after its basis and up to a version, and against nothing else.
    pub async fn check_through(&self, edit: &Edit, last: Version) -> Result<()> {
        let Some(basis) = &edit.basis else { return Ok(()) };
        let head = self.logs().settled(&self.logs().log(edit.table)).await?;
        self.check_commits(&head, edit, basis, basis.version + 1..=last).await
    }

    async fn catch_up_to(&self, head: &Head, edit: &mut Edit) -> Result<()> {
        let Some(basis) = &edit.basis else { return Ok(()) };
        // If the state itself refuses the write, leave that for the committer to say: this head may
        // lack verdicts, and the committer's does not.
        let Ok(suspects) = check_write(&head.state, edit.change.as_deref(), Some(basis)) else {
            return Ok(());
        };
        self.check_commits(head, edit, basis, suspects).await?;
        if let Some(basis) = &mut edit.basis {
            basis.version = basis.version.max(head.state.table.mark.version);
        }
        Ok(())
    }

    async fn check_commits(
        &self,
        head: &Head,
        edit: &Edit,
        basis: &Basis,
        suspects: RangeInclusive<Version>,
    ) -> Result<()> {
        let log = self.logs().log(edit.table);
        let check = Check {
            writer: self,
            log: &log,
            head,
            name: &edit.name,
            mine: edit.change.as_ref(),
            read: basis.read.as_ref(),
            write_sets: Semaphore::new(WRITE_SETS_AT_ONCE),
            sets: Semaphore::new(SETS_AT_ONCE),
            replays: Semaphore::new(REPLAYS_AT_ONCE),
        };
        match check.all(*suspects.start(), *suspects.end()).await {
            // An object is missing. If the basis has expired then cleanup took it, and if not, it is lost.
            Err(Error::Corrupt { .. })
                if log.refresh().await?.state.fence.oldest > basis.version =>
            {
                Err(explain(&edit.name, Refusal::NotRetained(basis.version)))
            }
            result => result,
        }
    }

    /// Fetches the sets that a conflict check compares.
    pub(crate) async fn fetch_sets(&self, log: LogId, changes: &[Arc<Change>]) -> Result<()> {
        let LogId::Table(table) = log else {
            return Err(Error::InvalidInput("the lake log takes no changes".to_owned()));
        };
        let objects = self.objects();
        let kills = changes.iter().flat_map(|c| &c.kill).map(|set| fetch(objects, table, set));
        let keys = changes.iter().flat_map(|c| &c.keys).map(|set| fetch(objects, table, set));
        let by_key =
            changes.iter().flat_map(|c| &c.by_key).map(|it| fetch(objects, table, &it.keys));
        let Err(error) =
            futures::try_join!(try_join_all(kills), try_join_all(keys), try_join_all(by_key))
        else {
            return Ok(());
        };
        if matches!(error, Error::Corrupt { .. }) {
            // Cleanup deletes no set that the fence has not passed, unless its commit has expired.
            let state = &self.logs().log(log).refresh().await?.state;
            let mut names = changes.iter().flat_map(|change| change.set_files());
            if state.fence.oldest > 0 || names.any(|name| name.stamp < state.fence.stamp) {
                return Err(Error::Expired(
                    "the commit, or the version that it read, is too old to be checked; write it again"
                        .to_owned(),
                ));
            }
        }
        Err(error)
    }
}

/// One write, on its way through a log. Each step fails with the first conflict that it meets.
struct Check<'a> {
    writer: &'a Writer,
    log: &'a Arc<Log>,
    head: &'a Head,
    name: &'a str,
    mine: Option<&'a Arc<Change>>,
    read: Option<&'a Filter>,
    write_sets: Semaphore,
    sets: Semaphore,
    replays: Semaphore,
}

impl Check<'_> {
    async fn all(&self, first: Version, last: Version) -> Result<()> {
        let Head { state, tail, .. } = self.head;
        let by_sets = first <= tail.start().min(last);
        let Some(newest) = state.checkpoints.newest().filter(|_| by_sets) else {
            return self.replay(first..=last).await;
        };
        let older = first..=last.min(newest.mark.version);
        let before = async |version| {
            let found = self.log.checkpoint_where(self.head, |c| c.mark.version < version).await;
            found.map(|found| found.map_or(0, |checkpoint| checkpoint.number))
        };
        let (from, to) = futures::try_join!(before(first), before(*older.end()))?;
        let stretches = (from / STRETCH..=to / STRETCH).map(|index| {
            let opens = index * STRETCH;
            self.stretch(opens, newest.number.min(opens + STRETCH), older.clone())
        });
        let stretches = stream::iter(Vec::from_iter(stretches)).buffer_unordered(STRETCHES_AT_ONCE);
        stretches.try_collect::<()>().await?;
        self.replay(first.max(newest.mark.version + 1)..=last).await
    }

    /// The commits within `wanted` that lie between the checkpoints with these numbers.
    async fn stretch(&self, opens: u64, ends: u64, wanted: RangeInclusive<Version>) -> Result<()> {
        let (opening, ending) = futures::try_join!(self.numbered(opens), self.numbered(ends))?;
        let [after, through] = [opening, ending].map(|at| at.map_or(0, |at| at.mark.version));
        let versions = (after + 1).max(*wanted.start())..=through.min(*wanted.end());
        let by_write_sets = async {
            let stretch = self.log.base(ending).await?.stretch.clone();
            let mine = self.mine.map(Arc::as_ref);
            let suspects = stretch.and_then(|sum| sum.suspects(&versions, mine, self.read));
            let Some(suspects) = suspects else { return Ok(false) };
            let checks = Vec::from_iter(suspects.into_iter().map(|n| self.write_set(n, &versions)));
            stream::iter(checks).buffer_unordered(WRITE_SETS_AT_ONCE).try_collect::<()>().await?;
            Ok(true)
        };
        match by_write_sets.await {
            Ok(true) => Ok(()),
            // The write set is missing or damaged, but the log has the same commits.
            Ok(false) | Err(Error::Corrupt { .. }) => self.replay(versions).await,
            Err(error) => Err(error),
        }
    }

    /// Unlike a search by version, this need not open the next checkpoint to be sure.
    async fn numbered(&self, number: u64) -> Result<Option<Checkpoint>> {
        let (mut index, mut opened) = (self.head.state.checkpoints.clone(), u64::MAX);
        loop {
            let next = index.iter().find(|checkpoint| checkpoint.number >= number);
            match next.filter(|next| next.number < opened) {
                _ if number == 0 => return Ok(None),
                Some(found) if found.number == number => return Ok(Some(found)),
                Some(later) => {
                    (index, opened) = (self.log.base(next).await?.earlier.clone(), later.number);
                }
                None => return self.log.checkpoint_where(self.head, |c| c.number <= number).await,
            }
        }
    }

    async fn write_set(&self, name: FileName, versions: &RangeInclusive<Version>) -> Result<()> {
        let _place = self.write_sets.acquire().await;
        let key = layout::file(self.log.id(), Area::Checkpoints, name);
        let WriteSet(mut changes) = self.writer.objects().read_named(&key).await?;
        changes.retain(|(version, _)| versions.contains(version));
        self.changes(changes).await
    }

    async fn replay(&self, versions: RangeInclusive<Version>) -> Result<()> {
        let _place = self.replays.acquire().await;
        let mut batches = pin!(self.log.commits(self.head, versions));
        while let Some(commits) = batches.try_next().await? {
            let changes = commits.into_iter().map(|commit| (commit.mark.version, commit.change));
            self.changes(changes.collect()).await?;
        }
        Ok(())
    }

    async fn changes(&self, changes: Vec<(Version, Arc<Change>)>) -> Result<()> {
        let mut waiting = Vec::new();
        for (version, theirs) in changes {
            if !self.clears(version, &theirs)? {
                waiting.push(self.fetch_and_clear(version, theirs));
            }
        }
        stream::iter(waiting).buffered(SETS_AT_ONCE).try_collect().await
    }

    async fn fetch_and_clear(&self, version: Version, theirs: Arc<Change>) -> Result<()> {
        let _place = self.sets.acquire().await;
        let both = Vec::from_iter(self.mine.cloned().into_iter().chain([theirs.clone()]));
        self.writer.fetch_sets(self.log.id(), &both).await?;
        self.clears(version, &theirs).map(drop)
    }

    /// False if it takes a set that has not been fetched to tell.
    fn clears(&self, version: Version, theirs: &Change) -> Result<bool> {
        match conflict::check(self.mine.map(Arc::as_ref), self.read, theirs) {
            Ok(None) => Ok(true),
            Ok(Some(reason)) => Err(explain(self.name, Refusal::Conflict(version, reason))),
            Err(Unfetched) => Ok(false),
        }
    }
}
