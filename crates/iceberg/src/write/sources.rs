//! The versions from which a write's rows may come, besides the one that it writes by.
//!
//! A job can read its table by one load and write by another, and the protocol does not say which it
//! read. So a write that takes rows away, or that may have looked for them, answers for every load of
//! its client's, unless it shows a scan of its own. It is refused if another client has changed what it
//! touches between those loads. What came after them is for the log to judge.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline::{Error, Isolation, Operation, TableView, Target, Version};
use ledgerline_format::{Change, Commit, Filter, IdSet, layout};

use super::Sender;
use super::files::FileEdit;
use super::insert::Insert;
use super::keyless::is_rival;
use super::rewrite::removed_files;
use super::summary::{QUERY, REPLACES};
use super::wish::Wish;
use crate::Catalog;
use crate::client::{Client, Library};
use crate::failure::{Failure, Result, invalid};
use crate::loads::Loads;
use crate::properties::BLIND_APPENDS;

/// A search notes how far it has found nothing, if that spares the next this many commits.
const WORTH_NOTING: u64 = 64;

pub struct Sources<'a> {
    catalog: &'a Catalog,
    now: &'a TableView,
    client: Client,
    library: Library,
    oldest: Version,
    loads: Loads,
}

/// What a write depends on.
pub struct Touched {
    /// The rows that it takes away.
    taken: IdSet,
    /// Every row that it may have written again meets this.
    range: Filter,
    /// The same for the rows of changes by key, of which only the keys are known.
    keys: Filter,
    /// A blind append that meets this may clash with a row that it writes.
    clashes: Filter,
}

impl Touched {
    pub fn everything() -> Self {
        Self { taken: IdSet::new(), range: Filter::ALL, keys: Filter::ALL, clashes: Filter::ALL }
    }

    fn is_changed_by(&self, commit: &Commit) -> bool {
        let change = &commit.change;
        let adds = |range: &Filter| change.add.iter().any(|file| range.may_match(&file.bounds));
        let takes = |range: &Filter| change.taken.iter().any(|bounds| range.may_match(bounds));
        match change.operation {
            operation if operation.keeps_rows() => false,
            Operation::Restore(_) => true,
            _ if change.replaces_table() => true,
            _ if self.taken.range_cardinality(commit.first_row..commit.next_row()) > 0 => true,
            _ if !is_rival(change, &Filter::ALL) && change.is_blind() => adds(&self.clashes),
            _ if change.by_key.is_some() => adds(&self.range) || takes(&self.keys),
            _ => adds(&self.range) || takes(&self.range),
        }
    }
}

impl Catalog {
    /// None for a stream's batch, which reads nothing of its table, and for a client whose statement
    /// names the one load that it has read by.
    pub(super) async fn sources<'a>(
        &'a self,
        now: &'a TableView,
        wish: &Wish,
        (library, client): Sender,
    ) -> Result<Option<Sources<'a>>> {
        let is_batch = wish.summaries(QUERY).next().is_some();
        let Some(client) = client.filter(|it| it.keeps_copies(library) && !is_batch) else {
            return Ok(None);
        };
        let table = now.table();
        let (loads, scanned) = futures::try_join!(
            self.loads_of_writer(client, table.id()),
            self.scanned_for(client, table.id())
        )?;
        // A note lasts only while it is used every other day.
        let may_be_lost = loads.since_day > layout::cache_day(client.connected) + 1;
        let oldest = match (scanned, loads.oldest_read().unwrap_or(now.version())) {
            (Some(scanned), _) => scanned,
            (None, noted) if may_be_lost && client.connected.0 > 0 => {
                match table.view(Target::AsOf(client.connected)).await {
                    Err(Error::NotFound(_) | Error::Expired(_)) => 0,
                    then => noted.min(then?.version()),
                }
            }
            (None, noted) => noted,
        };
        Ok(Some(Sources { catalog: self, now, client, library, oldest, loads }))
    }
}

impl Sources<'_> {
    /// Judges a rewrite of `parent` whose files were written by one load, and that may count as having
    /// read a later one.
    pub async fn check_rewrite(
        &self,
        (written, read): (Version, Version),
        parent: &TableView,
        (wish, edit): (&Wish, &FileEdit),
        (change, insert): (&Change, Option<Insert>),
    ) -> Result<()> {
        let older = others(self.oldest, written, &self.loads.harmless);
        if older.is_empty() && self.newer_than(read).is_empty() {
            return Ok(());
        }
        let files = removed_files(parent, edit).await?;
        let taken = parent.row_ids(&files).await? - &*parent.plan_for(files).await?.dead;
        let is_stated = wish.summaries(REPLACES).count() == wish.snapshots.len();
        let is_whole = !is_stated && taken.len() >= parent.scan(None, None)?.count().await?;
        let (definition, keys) =
            (self.now.definition(), insert.map_or(Filter::NONE, |it| it.within));
        let range = match change.replaces.clone().filter(|_| is_stated) {
            Some(stated) => Filter::Or(vec![stated, keys.clone()]),
            None if definition.key.is_empty() && !is_stated => Filter::ALL,
            None => keys.clone(),
        };
        let touched = match is_whole || definition.isolation == Isolation::Serializable {
            true => Touched::everything(),
            false => Touched { taken, range, clashes: keys.clone(), keys },
        };
        self.check_older(written, &touched).await?;
        self.check_newer(read, touched).await
    }

    /// Other clients' versions after this one that it has loaded. None are noted of Spark, whose
    /// moves [tell the same](super::seen).
    fn newer_than(&self, version: Version) -> IdSet {
        others(version, self.loads.newest.min(self.now.version()), &self.loads.harmless)
    }

    /// Refuses a write by the load of `version` if it may undo a change that an older load lacked.
    pub async fn check_older(&self, version: Version, touched: &Touched) -> Result<()> {
        let unknown = others(self.oldest, version, &self.loads.harmless);
        let mut first = None;
        let found = self.find(&unknown, |commit| {
            if !commit.change.operation.keeps_rows() {
                first.get_or_insert(commit.mark.version);
            }
            touched.is_changed_by(commit)
        });
        if let Some(changed) = found.await? {
            return Err(self.refusal(changed, ""));
        }
        self.remember(unknown, first, |loads| &mut loads.harmless).await
    }

    /// Refuses it if it may have written again some rows that only a newer load had, and that stay.
    async fn check_newer(&self, version: Version, touched: Touched) -> Result<()> {
        let touched = Touched { clashes: touched.range.clone(), ..touched };
        let unknown = self.newer_than(version);
        match self.find(&unknown, |commit| touched.is_changed_by(commit)).await? {
            None => Ok(()),
            Some(changed) => Err(Failure::Outdated(format!(
                "the job loaded version {version} of the table, and may have read rows of version \
                 {changed}. {}",
                self.remedy()
            ))),
        }
    }

    /// Refuses an append by the load of `read`, if an older load may have lacked one of its rows.
    pub async fn check_append(&self, read: Version, insert: Option<&Insert>) -> Result<()> {
        let known = &self.loads.harmless | &self.loads.no_rivals;
        let unknown = others(self.oldest, read, &known);
        let rival = self.find(&unknown, |commit| is_rival(&commit.change, &Filter::ALL)).await?;
        self.remember(unknown, rival, |loads| &mut loads.no_rivals).await?;
        let Some(rival) = rival else { return Ok(()) };
        let Some(insert) = insert else {
            let or = format!(", or set the table's property {BLIND_APPENDS} if no job upserts");
            return Err(self.refusal(rival, &or));
        };
        let read = self.now.table().view(Target::Version(read)).await?;
        match insert.is_taken_since(rival - 1, &read).await? {
            true => Err(self.refusal(rival, "")),
            false => Ok(()),
        }
    }

    /// The first of some versions whose commit is as wanted. If they have expired, any may be.
    async fn find(
        &self,
        versions: &IdSet,
        mut is_wanted: impl FnMut(&Commit) -> bool,
    ) -> Result<Option<Version>> {
        let Some((first, last)) = versions.min().zip(versions.max()) else { return Ok(None) };
        let search = async {
            let mut batches = pin!(self.now.log_view().commits_in(first..=last).await?);
            while let Some(commits) = batches.try_next().await? {
                let mut commits = commits.iter().filter(|it| versions.contains(it.mark.version));
                if let Some(commit) = commits.find(|it| is_wanted(it)) {
                    return Ok(Some(commit.mark.version));
                }
            }
            Ok(None)
        };
        match search.await {
            Err(Error::Expired(_)) => Ok(Some(first)),
            found => Ok(found?),
        }
    }

    /// Adds to a set in the client's note those of some versions that are before `end`.
    async fn remember(
        &self,
        mut versions: IdSet,
        end: Option<Version>,
        set: fn(&mut Loads) -> &mut IdSet,
    ) -> Result<()> {
        versions.remove_range(end.unwrap_or(Version::MAX)..);
        if versions.len() >= WORTH_NOTING {
            let add = |loads: &mut Loads| {
                *set(loads) |= &versions;
                set(loads).optimize();
            };
            self.catalog.edit_loads(self.client.id, self.now.table().id(), add).await?;
        }
        Ok(())
    }

    /// Spark's retry may find that its report has come. PyIceberg's would be refused again, and so
    /// would a job that loads the table again after each conflict.
    fn refusal(&self, changed: Version, or: &str) -> Failure {
        let message = format!(
            "this client loaded version {} of {:?} earlier, so the rows of this write may come from \
             that, and conflict with version {changed}. Nothing is saved. {}{or}",
            self.oldest,
            self.now.table().name(),
            self.remedy()
        );
        if self.library == Library::Java { Failure::Outdated(message) } else { invalid(message) }
    }

    fn remedy(&self) -> &'static str {
        match self.library {
            Library::Java => "Read and write in a new session: spark = spark.newSession()",
            _ => "Read and write through a new catalog object: catalog = load_catalog(...)",
        }
    }
}

/// The versions after one and up to another, but for some.
fn others(after: Version, through: Version, known: &IdSet) -> IdSet {
    let mut versions = IdSet::new();
    if after < through {
        versions.insert_range(after + 1..=through);
    }
    versions - known
}
