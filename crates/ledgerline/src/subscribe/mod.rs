//! A table's changes as they are saved.

mod done;
mod named;
mod names;
mod output;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_data::Task;
use ledgerline_format::{Commit, Mark};
use ledgerline_log::{Follower, purged_under_follower};
use tokio::sync::Mutex;

pub(crate) use self::named::Done;
use self::named::{Named, Promised};
use crate::changes::{ColumnChange, may_change_rows, names_of, new_bytes};
use crate::replace::no_changes_across;
use crate::{Changes, Error, Operation, Result, Shape, Table, TableView, Target, Version};

/// The commits of one [`Changes`] add no more than this, unless the first does alone.
const MOST_BYTES: u64 = 32 << 20;
/// Nor do more of them than this take rows away by their ids, since each may take any number.
const MOST_REWRITES: usize = 16;
/// After commits that add this much, the next are fetched while the caller reads those.
const READ_AHEAD_FROM_BYTES: u64 = 1 << 20;

/// Where a subscription begins, and what it gives.
#[derive(Clone, Debug, Default)]
pub struct SubscribeOptions {
    /// It gives the changes after this version, or else after the latest.
    pub after: Option<Version>,
    /// With a name it begins where that name was last [done](Changes::done), and `after` counts only
    /// the first time. That place holds back expiry, for a week or for `subscriber-hold-seconds`.
    pub name: Option<String>,
    /// Whether a change by key comes with the rows that it replaced: see [`Changes::with_old_rows`].
    ///
    /// It is off because each subscriber must then search the table for those rows. Turn it on to keep
    /// sums or counts up to date (`journal/subscribers.md`).
    pub old_rows: bool,
}

/// Every change of a table once and in order. It reads at most one batch ahead, so a slow one holds little.
#[derive(Debug)]
pub struct Subscription {
    table: Table,
    old_rows: bool,
    /// Those that it was told to select.
    columns: Option<Vec<String>>,
    /// It stops at no version up to this one.
    accepted: Version,
    named: Option<Arc<Mutex<Named>>>,
    promised: Promised,
    /// The last save of its place that it began by itself, until it has looked at the outcome.
    skipping: Option<Task<()>>,
    /// The version which that was to save, unless it is worth another try.
    skipped: Version,
    /// The last version of the last changes that it gave.
    given: Version,
    /// The last commit that it has dealt with, and the table's columns then.
    passed: (Mark, Shape),
    /// The drops that an earlier release moved its place past in silence. The next commit stops for them.
    untold: Vec<ColumnChange>,
    /// The commits after `passed`, as far as they have been fetched.
    waiting: VecDeque<Commit>,
    /// Where those end. None while `fetching` has it.
    follower: Option<Follower>,
    /// On a task of its own, or a caller with a short timeout would begin the same read for ever.
    fetching: Option<Task<(Follower, Result<Vec<Commit>>)>>,
    /// Whether the drop that is waiting still stands. It has a task for the same reason.
    checking_drop: Option<Task<bool>>,
    /// Whether that has found so, and the caller has yet to be told.
    has_met_drop: bool,
}

impl Table {
    /// Follows the table, whatever it is renamed to.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription> {
        self.subscribe_to(None, options).await
    }

    /// The same, but given `columns` it gives only those and the key's, and stops only where one of
    /// those changes.
    pub async fn subscribe_to(
        &self,
        columns: Option<Vec<String>>,
        options: SubscribeOptions,
    ) -> Result<Subscription> {
        let table = self.lake.table_by_id(self.id, self.name());
        // A new name is saved below, and nothing may refuse the call after that.
        if let Some(columns) = &columns {
            table.require_ever_had(columns).await?;
        }
        let (start, named) = match options.name {
            None => (table.start_after(options.after).await?, None),
            Some(name) => {
                let (record, start) = Box::pin(table.resume(&name, options.after)).await?;
                let named = Named::new(table.clone(), name, record, start.version());
                (start, Some(named))
            }
        };
        // A version raises the revision by one at most.
        let revisions = named.as_ref().and_then(Named::untold).map_or(0, |it| start.version() - it);
        Ok(Subscription {
            table,
            old_rows: options.old_rows,
            columns,
            accepted: 0,
            named: named.map(|it| Arc::new(it.into())),
            promised: Promised::default(),
            skipping: None,
            skipped: 0,
            given: start.version(),
            passed: (start.log_view().mark, start.shape().clone()),
            untold: ColumnChange::recent_drops(start.definition(), revisions),
            waiting: VecDeque::new(),
            follower: None,
            fetching: None,
            checking_drop: None,
            has_met_drop: false,
        })
    }

    async fn require_ever_had(&self, columns: &[String]) -> Result<()> {
        let logs = self.lake.logs();
        let now = logs.settled(&logs.log(self.id)).await?.state.table.definition.clone();
        let former = now.iter().flat_map(|it| &it.former_names).filter(|it| it.parent == 0);
        let present = now.iter().flat_map(|it| &it.fields).map(|field| &field.name);
        let names = Vec::from_iter(present.chain(former.map(|it| &it.name)));
        columns.iter().find(|name| !names.contains(name)).map_or(Ok(()), |name| {
            Err(Error::NotFound(format!("{:?} has never had a column {name:?}", self.name())))
        })
    }

    /// Whether a drop still stands, for a subscriber that has been `given` a version.
    async fn is_last_drop(&self, drop: Mark, given: Version) -> Result<bool> {
        let logs = self.lake.logs();
        match logs.settled(&logs.log(self.id)).await {
            Ok(head) => Ok(head.state.table.mark == drop),
            // It is purged, so only the lake still knows whether this drop was its last.
            Err(error @ Error::NotFound(_)) => {
                match logs.lake().refresh().await?.state.catalog.last_unnamed(self.id) {
                    Some(last) if last <= drop.time => Ok(true),
                    _ => Err(purged_under_follower(error, given)),
                }
            }
            Err(error) => Err(error),
        }
    }

    async fn start_after(&self, after: Option<Version>) -> Result<TableView> {
        self.view(after.map_or(Target::Latest, Target::Version)).await
    }
}

impl Subscription {
    /// The version that its next changes will follow.
    pub fn version(&self) -> Version {
        self.given
    }

    /// Waits for commits that may change rows, and gives as many whole ones as are there, within limits.
    ///
    /// Rows have the columns of their own version, so the schema may differ from the last one's. Once
    /// all before a drop has been given, it fails with [`Error::NotFound`], and if it has fallen behind
    /// the table's retention with [`Error::Expired`]. A call that fails or is cancelled skips nothing.
    ///
    /// Before a version that drops a column, brings one back or reuses a name, it fails with
    /// [`Error::ColumnsChanged`] until that is [accepted](Self::accept).
    pub async fn next(&mut self) -> Result<Changes> {
        loop {
            if let Some(changes) = self.step().await? {
                return Ok(changes);
            }
        }
    }

    /// The same, but it also returns, with nothing, once it has [passed](Self::passed) other commits.
    pub async fn step(&mut self) -> Result<Option<Changes>> {
        while self.waiting.is_empty() {
            self.save_skipped();
            self.fetch().await?;
        }
        Box::pin(self.stop_at_drop()).await?;
        self.take()
    }

    /// The last version that it has dealt with. No row has changed between [`Self::version`] and this,
    /// which is the better place to resume from, since it expires later.
    pub fn passed(&self) -> Version {
        self.passed.0.version
    }

    /// Lets it go on at this version, and at any earlier one. Each such version comes as changes of its
    /// own, even if it has no rows, and a name's place passes it only once those are done.
    pub fn accept(&mut self, version: Version) {
        self.accepted = self.accepted.max(version);
    }

    /// All that [`Self::next`] gives, up to its first error.
    pub fn into_stream(self) -> BoxStream<'static, Result<Changes>> {
        let next = async |mut it: Self| it.next().await.map(|changes| Some((changes, it)));
        stream::try_unfold(self, next).boxed()
    }

    /// Moves its place past the commits that it did not give, if it is done with all before them.
    /// Otherwise a quiet table's last compaction would make that place expire.
    fn save_skipped(&mut self) {
        let (given, passed) = (self.given, self.passed.0);
        let outcome = self.skipping.take_if(|it| it.is_finished()).and_then(Task::now_or_never);
        if let Some(Err(Error::Unavailable(_) | Error::Indeterminate(_))) = outcome {
            self.skipped = 0;
        }
        if given.max(self.skipped) < passed.version
            && self.skipping.is_none()
            && let Some(Ok(mut named)) = self.named.clone().map(Mutex::try_lock_owned)
            && named.version() >= given
        {
            let writer = self.table.lake.writer().clone();
            // A record would end a backup, which its reader has not asked for.
            let save = async move {
                if writer.is_at_backup().await? { Ok(()) } else { named.skip(passed).await }
            };
            self.skipped = passed.version;
            self.skipping = Some(Task::spawn(save));
        }
    }

    /// Fails if only a drop is waiting, and that still stands.
    async fn stop_at_drop(&mut self) -> Result<()> {
        let only = self.waiting.front().filter(|_| self.waiting.len() == 1);
        let drop = only.filter(|it| it.change.operation == Operation::Drop);
        let Some(drop) = drop.map(|it| it.mark) else { return Ok(()) };
        if !self.has_met_drop {
            let (table, given) = (self.table.clone(), self.given);
            let check = || Task::spawn(async move { table.is_last_drop(drop, given).await });
            let stands = self.checking_drop.get_or_insert_with(check).await;
            self.checking_drop = None;
            self.has_met_drop = stands?;
            if !self.has_met_drop {
                return Ok(());
            }
        }
        // Its caller may now exit. A place that stays short of the drop only delays the purge.
        self.save_skipped();
        if let Some(skipping) = &mut self.skipping {
            skipping.await.ok();
        }
        (self.skipping, self.has_met_drop) = (None, false);
        Err(Error::NotFound(format!("the table {:?} was dropped", self.table.name())))
    }

    /// Begins to fetch the next commits, unless it has.
    fn fetching(&mut self) -> &mut Task<(Follower, Result<Vec<Commit>>)> {
        self.fetching.get_or_insert_with(|| {
            let anew = || self.table.lake.logs().follow(self.table.id, self.passed.0);
            let mut follower = self.follower.take().unwrap_or_else(anew);
            Task::spawn(async move {
                let commits = follower.next().await;
                Ok((follower, commits))
            })
        })
    }

    async fn fetch(&mut self) -> Result<()> {
        let fetched = self.fetching().await;
        self.fetching = None;
        let (follower, commits) = fetched?;
        // One that has failed may be past commits that it never gave.
        self.waiting.extend(commits?);
        self.follower = Some(follower);
        if self.waiting.iter().map(new_bytes).fold(0, u64::saturating_add) >= READ_AHEAD_FROM_BYTES
        {
            self.fetching();
        }
        Ok(())
    }

    /// Deals with the first of the waiting commits. None if they change no row.
    fn take(&mut self) -> Result<Option<Changes>> {
        let commits = Vec::from_iter(self.waiting.iter().take(self.batch_length()).cloned());
        let (Some(last), count) = (commits.last().cloned(), commits.len()) else { return Ok(None) };
        let quiet = commits.iter().take_while(|it| !may_change_rows(it)).count().min(count - 1);
        last.change.definition.iter().try_for_each(|next| next.check_readable())?;
        if last.change.replaces_table() {
            return Err(no_changes_across(self.table.name(), last.mark.version));
        }
        let changed = self.changed_by(&last);
        if !changed.is_empty() && last.mark.version > self.accepted {
            let (table, version) = (self.table.name().to_owned(), last.mark.version);
            return Err(Error::ColumnsChanged { table, version, columns: names_of(&changed) });
        }
        let mut changes = Changes::of(&self.table, self.given, &self.passed.1, commits, changed)?;
        if let Some(changes) = &mut changes {
            let skipped = (self.given, self.passed.0.version + quiet as u64);
            let (through, promised) = (last.mark, self.promised.clone());
            changes.done =
                self.named.clone().map(|named| Done { named, skipped, through, promised });
            self.given = last.mark.version;
        }
        self.untold.clear();
        let redefined = last.change.definition.clone().map(Shape::new);
        self.waiting.drain(..count);
        self.passed = (last.mark, redefined.unwrap_or_else(|| self.passed.1.clone()));
        Ok(changes.map(|it| it.with_old_rows(self.old_rows).narrowed_to(self.columns.as_deref())))
    }

    /// What it must stop for before it gives the next commit.
    fn changed_by(&self, commit: &Commit) -> Vec<ColumnChange> {
        let next = commit.change.definition.iter();
        let own = next.flat_map(|next| ColumnChange::between(self.passed.1.definition(), next));
        // It is given the key's columns whatever it lists, and their names can be passed on too.
        let key = commit.change.definition.clone().map(|it| Shape::new(it).key_names());
        let in_key = |it: &ColumnChange| key.as_ref().is_some_and(|key| it.lies_in(key));
        let stops =
            |it: &ColumnChange| it.stops(self.columns.as_deref()) || it.stops(None) && in_key(it);
        own.chain(self.untold.clone()).filter(stops).collect()
    }

    /// How many of the waiting commits go together.
    fn batch_length(&self) -> usize {
        let (mut bytes, mut rewrites) = (0_u64, 0);
        let fits = |commit: &&Commit| {
            let change = &commit.change;
            bytes = bytes.saturating_add(new_bytes(commit));
            rewrites += usize::from(change.changes_rows() && change.needs_basis());
            let is_alone = change.definition.is_some() || change.operation == Operation::Drop;
            !is_alone && self.untold.is_empty() && bytes <= MOST_BYTES && rewrites <= MOST_REWRITES
        };
        self.waiting.iter().take_while(fits).count().max(1)
    }
}
