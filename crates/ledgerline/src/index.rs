//! The key index, as tables use it: feeding it the keys of their files, and narrowing reads by it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledgerline_data::{
    FileBatches, Positions, Predicate, ROW_ID_COLUMN, Reader, compute, key_hashes, row_ids,
};
use ledgerline_format::{Among, Commit, FileId, Filter, IdSet, Location, Totals, Unresolved};
use ledgerline_keys::{Entry, Found, Index, KeySource, Live, Reuse};

use crate::by_key::Named;
use crate::view::LIGHT_PLAN_BYTES;
use crate::{LiveFile, Plan, Result, Table, TableView, Target};

/// A build takes only its share of the machine, as others may be running.
const BUILDS_AT_ONCE: usize = 8;
/// How many batches of keys a build hashes at once.
const HASHED_AT_ONCE: usize = 4;
/// How many files are opened at once for their keys. Most of a stream's are tiny.
const SMALL_FILES_AT_ONCE: usize = 128;
const SMALL_FILE_BYTES: u64 = 256 << 10;
const MEDIUM_FILE_BYTES: u64 = 32 << 20;
/// Young files that hold less than this are too far from a target to be merged soon.
const GATHERED_BYTES: u64 = 64 << 20;

/// For how long compaction is expected to replace a new file, by its size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fleeting {
    /// A file of up to `SMALL_FILE_BYTES`.
    pub small: Duration,
    /// One of up to `MEDIUM_FILE_BYTES`, if that time brings `GATHERED_BYTES` of them.
    pub medium: Duration,
}

impl Table {
    /// Brings the key index up to date, and says how many rows that added to it. A table that is
    /// small, has no key or has turned the index off gets none.
    ///
    /// Maintainers and [`Self::compact`] call this. Reads are exact without it, only slower.
    pub async fn index_keys(&self) -> Result<u64> {
        self.view(Target::Latest).await?.index_keys().await
    }
}

impl TableView {
    /// Whether its table has a key, has not turned the key index off, and is large enough for one.
    pub fn may_have_index(&self) -> bool {
        self.key_index().is_some()
    }

    /// Whether it is worth [narrowing](Self::narrowed) to the keys that a read names.
    pub fn gains_by_narrowing(&self) -> bool {
        self.may_have_index() || self.backlog_bytes() > LIGHT_PLAN_BYTES
    }

    /// Its table's index, if it may have one. Makes no request.
    fn key_index(&self) -> Option<Arc<Index>> {
        let indexes = self.table().lake.indexes();
        let is_large = || {
            let Totals { files, rows, .. } = self.stored();
            indexes.is_worthwhile(files, rows)
        };
        (self.definition().has_key_index() && is_large()).then(|| indexes.of(self.table().id))
    }

    /// At most how much its files hold. Makes no request.
    pub(crate) fn stored(&self) -> Totals {
        let manifest = &self.view.base.manifest;
        let added = self.view.tail.iter().flat_map(|commit| &commit.change.add);
        let added = added.map(|file| Totals { files: 1, bytes: file.bytes, rows: file.rows });
        let listed = manifest.runs.iter().map(|run| run.live);
        let all = listed.chain(manifest.loose.iter().map(Totals::from)).chain(added);
        all.fold(Totals::default(), |sum, more| sum + more)
    }

    async fn live(&self) -> Result<Live> {
        Ok(Live { version: self.version(), files: self.view.files(&Filter::ALL).await? })
    }

    /// Brings the key index up to this version, and gives how many rows that took in.
    pub async fn index_keys(&self) -> Result<u64> {
        let rows = self.extend_index(Fleeting::default()).await?;
        self.merge_index(0).await?;
        Ok(rows)
    }

    /// Whether at least so many of its rows are not indexed yet, and could be.
    pub async fn has_unindexed(&self, least: u64) -> Result<bool> {
        let Some(index) = self.key_index() else { return Ok(false) };
        let mut files = self.live().await?.files;
        files.retain(|live| self.may_read(live));
        let reach = |files: &[LiveFile]| files.iter().map(|it| it.file.rows).sum::<u64>() >= least;
        Ok(reach(&files) && reach(&index.uncovered(files).await?))
    }

    /// Indexes the files that are not indexed yet, but for those that are `left_out`.
    pub async fn extend_index(&self, left_out: Fleeting) -> Result<u64> {
        let Some(index) = self.key_index() else { return Ok(0) };
        self.definition().check_writable()?;
        let (live, mut settled) = (self.live().await?, Settled { view: self, left_out });
        let young = live.files.iter().filter(|live| settled.is_young(live));
        if young.map(|live| live.file.bytes).sum::<u64>() < GATHERED_BYTES {
            settled.left_out.medium = Duration::ZERO;
        }
        index.extend(&live, &settled).await
    }

    /// Merges the index's runs until they are few, or no more than `left`.
    pub async fn merge_index(&self, left: usize) -> Result<()> {
        let Some(index) = self.key_index().filter(|index| index.runs() > left) else {
            return Ok(());
        };
        let live = self.live().await?;
        while index.runs() > left && index.merge(&live).await? {}
        Ok(())
    }

    /// Checks the index against the keys of this version's files. Says how many runs lack a part.
    pub(crate) async fn verify_index(&self) -> Result<u64> {
        let Some(index) = self.key_index() else { return Ok(0) };
        index.verify(&self.live().await?, self).await
    }

    /// Asks the index for the rows of some keys in some of its files, dead or not. Resolvers do
    /// this again and again, so a maintainer keeps what it fetches.
    pub(crate) async fn look_up(&self, hashes: &[u128], files: Vec<LiveFile>) -> Result<Found> {
        match self.key_index().filter(|_| self.positions.is_empty()) {
            Some(index) => index.find(hashes, files, Reuse::Likely).await,
            None => Ok(Found { unindexed: files, ..Found::default() }),
        }
    }

    /// Reads the small files, many at a time, and then the others.
    pub fn read_small_first(
        &self,
        reader: Reader,
        files: Vec<LiveFile>,
        dead: Arc<IdSet>,
    ) -> FileBatches {
        let is_small = |live: &LiveFile| live.file.bytes <= SMALL_FILE_BYTES;
        let (small, large) = files.into_iter().partition(is_small);
        let plan = |files| Plan { files, dead: dead.clone(), superseded: None };
        let small = self.read_by_file(reader.clone().opening(SMALL_FILES_AT_ONCE), plan(small));
        small.chain(self.read_by_file(reader, plan(large))).boxed()
    }

    /// A view that is good only for reading the rows of some keys: it passes over the files and
    /// pages where the key index says that they are not, and minds no other unresolved key. Other
    /// live rows may still come.
    ///
    /// `hashes` must ascend. Only the files that may meet `filter` are looked up.
    pub fn narrowed<'a>(
        &'a self,
        hashes: &'a [u128],
        filter: &'a Filter,
    ) -> BoxFuture<'a, Result<Self>> {
        Box::pin(async { Ok(self.narrowed_by_index(hashes, filter).await?.0) })
    }

    /// The same, with every row of those keys, dead or not, in the files that the index covers.
    pub(crate) async fn narrowed_by_index(
        &self,
        hashes: &[u128],
        filter: &Filter,
    ) -> Result<(Self, Vec<Entry>)> {
        let mut view = self.clone();
        if self.among.is_some() || !self.gains_by_narrowing() {
            return Ok((view, Vec::new()));
        }
        view.among = Some(Arc::new(Named::new(hashes)));
        let Some(index) = self.key_index() else { return Ok((view, Vec::new())) };
        let (files, ()) = futures::try_join!(self.files(filter), index.prepare())?;
        let (Found { entries, indexed, unindexed }, named) =
            futures::try_join!(index.find(hashes, files, Reuse::Unlikely), view.named())?;
        let changes = named.map_or(&[][..], |(changes, _)| changes);
        // The newest files are not indexed, but those of changes by key come with their keys.
        let recent = self.upserted_without(hashes);
        let lacks_them = |live: &&LiveFile| {
            recent.contains(live.id)
                || Unresolved::keys_of(changes, live).is_some_and(<[_]>::is_empty)
        };
        let known = indexed.iter().chain(unindexed.iter().filter(lacks_them).map(|live| live.id));
        let mut positions = Positions::from_iter(known.map(|id| (id, Vec::new())));
        for &Entry { file, position, .. } in &entries {
            positions.entry(file).or_default().push(position);
        }
        positions.values_mut().for_each(|rows| rows.sort_unstable());
        view.positions = Arc::new(positions);
        Ok((view, entries))
    }

    /// The files of the upserts since its checkpoint, resolved or not, that have none of these keys.
    fn upserted_without(&self, hashes: &[u128]) -> IdSet {
        let lacks_them = |commit: &&Commit| {
            let keys = commit.change.by_key.as_ref().and_then(|it| it.keys.get());
            keys.is_some_and(|keys| Among::Keys(hashes).select(keys).as_slice().is_empty())
        };
        let files = (self.view.tail.iter().filter(lacks_them))
            .flat_map(|commit| commit.added_if(|file| file.amends && file.stored_ids.is_none()));
        files.map(|live| live.id).collect()
    }

    /// Narrows it to the keys that a condition names, if no other row can meet it.
    pub(crate) async fn narrowed_to(&self, predicate: Option<&Predicate>) -> Result<Self> {
        let predicate = predicate.filter(|_| self.gains_by_narrowing());
        match predicate.and_then(|it| Some((it.only_keys(self.shape())?, it.filter()))) {
            Some((hashes, filter)) => self.narrowed(&hashes, filter).await,
            None => Ok(self.clone()),
        }
    }
}

/// A version's files, without the small ones that compaction is about to replace.
struct Settled<'a> {
    view: &'a TableView,
    left_out: Fleeting,
}

impl Settled<'_> {
    fn is_young(&self, live: &LiveFile) -> bool {
        let now = self.view.timestamp();
        let least_age = match live.file.bytes {
            bytes if bytes <= SMALL_FILE_BYTES => self.left_out.small,
            bytes if bytes <= MEDIUM_FILE_BYTES => self.left_out.medium,
            _ => Duration::ZERO,
        };
        // A stamp that is far ahead came from a wrong clock, and says nothing of its age.
        matches!(&live.file.location, Location::Own(name)
            if now.since(name.stamp).max(name.stamp.since(now)) < least_age)
    }
}

impl KeySource for Settled<'_> {
    fn entries(&self, files: Vec<LiveFile>) -> BoxStream<'_, Result<Vec<Entry>>> {
        self.view.entries(files)
    }

    fn may_read(&self, live: &LiveFile) -> bool {
        !self.is_young(live) && self.view.may_read(live)
    }
}

impl KeySource for TableView {
    fn entries(&self, files: Vec<LiveFile>) -> BoxStream<'_, Result<Vec<Entry>>> {
        let shape = self.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = match Reader::new(shape, &columns, None) {
            Ok(reader) => reader.one_of(BUILDS_AT_ONCE),
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        // With no dead rows, each file's rows all come, and in order.
        let mut next = (FileId::MAX, 0);
        let batches = self.read_small_first(reader, files, Arc::default());
        let entries = batches.map_ok(move |(file, batch)| {
            let first = if next.0 == file { next.1 } else { 0 };
            next = (file, first + batch.num_rows() as u64);
            let (shape, bytes) = (shape.clone(), batch.num_rows() * size_of::<Entry>());
            compute(bytes as u64, move || {
                let rows =
                    key_hashes(&shape, &batch)?.into_iter().zip(first..).zip(row_ids(&batch));
                Ok(rows
                    .map(|((hash, position), row)| Entry { hash, file, position, row })
                    .collect())
            })
        });
        entries.try_buffered(HASHED_AT_ONCE).boxed()
    }

    fn may_read(&self, live: &LiveFile) -> bool {
        self.table().lake.may_read(&live.file)
    }
}
