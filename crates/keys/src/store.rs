//! Reads and writes the objects of one table's index.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Error, FileName, Result, TableId, codec};
use tokio::task::JoinSet;

use crate::directory::{self, Directories, Directory};
use crate::disk::{Disk, Local};
use crate::part::{Blocks, Entry, Part};
use crate::root::{Root, Run};
use crate::{Sizes, compute};

/// A run's parts go up a few at a time, so as to leave room for commits.
const UPLOADS_AT_ONCE: usize = 2;
/// A long run has one upload for every so many parts, within a limit.
const PARTS_PER_UPLOAD: u64 = 16;
const MOST_UPLOADS: usize = 8;
/// A run is read through in pieces, this many to a whole part.
const READS_PER_PART: u32 = 16;

#[derive(Clone, Debug)]
pub struct Store {
    pub objects: Objects,
    pub table: TableId,
    pub sizes: Sizes,
    pub disk: Arc<Disk>,
    pub directories: Arc<Directories>,
}

impl Store {
    pub fn key(&self, part: &Part) -> String {
        layout::file(self.table.into(), Area::Index, part.name)
    }

    pub async fn read_root(&self) -> Result<Option<Root>> {
        let key = layout::index_root(self.table);
        let root: Option<Root> = self.objects.read(&key, Hedging::Normal).await?;
        if !root.iter().flat_map(Root::parts).all(Part::is_valid) {
            return Err(Error::corrupt(&key, "it describes a part that cannot exist"));
        }
        Ok(root)
    }

    pub async fn write_root(&self, root: &Root) -> Result<()> {
        self.objects.put(&layout::index_root(self.table), codec::encode(root), Hedging::Idle).await
    }

    /// Fetches some blocks of a part, checks them, and hands them to `take`.
    pub async fn read<T: Send + 'static>(
        &self,
        part: Part,
        blocks: Range<u32>,
        hedging: Hedging,
        take: impl FnOnce(Blocks<'_>, &[u8]) -> T + Send + 'static,
    ) -> Result<T> {
        let (key, bytes) = (self.key(&part), self.get(&part, part.bytes(&blocks), hedging).await?);
        compute(blocks.len() * part.block_entries as usize, move || {
            let damaged = |_| Error::corrupt(&key, "a block's checksum does not match");
            Ok(take(part.open(&blocks, &bytes).map_err(damaged)?, &bytes))
        })
        .await
    }

    pub async fn get(&self, part: &Part, range: Range<u64>, hedging: Hedging) -> Result<Bytes> {
        let key = self.key(part);
        let object = self.objects.get(&key, Some(range), hedging).await?;
        Ok(object.ok_or_else(|| Error::missing(&key))?.bytes)
    }

    /// Fetches a part's fences and perhaps its tags, and remembers them.
    pub async fn directory(&self, part: Part, with_tags: bool) -> Result<Arc<Directory>> {
        let bytes = self.get(&part, directory::bytes(&part, with_tags), Hedging::Normal).await?;
        let damaged = |_| Error::corrupt(&self.key(&part), "its directory is damaged");
        let directory = Arc::new(Directory::open(&part, &bytes, with_tags).map_err(damaged)?);
        self.directories.update(part.name, |known| known.directory = Some(directory.clone()));
        Ok(directory)
    }

    pub async fn entries(&self, part: Part, blocks: Range<u32>) -> Result<Vec<Entry>> {
        self.read(part, blocks, Hedging::Idle, |blocks, _| blocks.entries().collect()).await
    }

    /// All of a run's entries in order, a piece at a time.
    pub fn read_through(&self, run: &Run) -> BoxStream<'_, Result<Vec<Entry>>> {
        let mut pieces = Vec::new();
        for part in &run.parts {
            let step =
                (self.sizes.part_entries / READS_PER_PART).div_ceil(part.block_entries).max(1);
            let end = part.all_blocks().end;
            let starts = part.all_blocks().step_by(step as usize);
            pieces.extend(starts.map(|start| (*part, start..end.min(start + step))));
        }
        stream::iter(pieces).then(move |(part, blocks)| self.entries(part, blocks)).boxed()
    }

    pub async fn copy_to_disk(&self, part: Part) -> Result<()> {
        let write =
            move |blocks: Blocks<'_>, bytes: &[u8]| Local::write(part, bytes, blocks.fences());
        self.disk.insert(self.read(part, part.all_blocks(), Hedging::Idle, write).await?);
        Ok(())
    }

    async fn write_part(self, name: FileName, entries: Vec<Entry>, is_hot: bool) -> Result<Part> {
        let (block_entries, disk) = (self.sizes.block_entries, self.disk.clone());
        let encode = compute(entries.len(), move || {
            let part = Part::describe(name, block_entries, &entries);
            let bytes = Bytes::from(part.encode(&entries));
            let listed = &bytes[..part.bytes(&part.all_blocks()).end as usize];
            if is_hot
                && disk.has_room()
                && let Ok(blocks) = part.open(&part.all_blocks(), listed)
            {
                disk.insert(Local::write(part, listed, blocks.fences()));
            }
            Ok((part, bytes))
        });
        let (part, bytes) = encode.await?;
        self.objects.put(&self.key(&part), bytes, Hedging::Idle).await?;
        Ok(part)
    }
}

/// Cuts sorted entries into parts, and uploads them while more arrive.
pub struct PartWriter<'a> {
    store: &'a Store,
    /// Whether to keep copies on disk, because lookups are about to want them.
    is_hot: bool,
    waiting: VecDeque<Entry>,
    uploads: JoinSet<Result<(usize, Part)>>,
    most_uploads: usize,
    parts: Vec<(usize, Part)>,
}

impl<'a> PartWriter<'a> {
    pub fn new(store: &'a Store, is_hot: bool) -> Self {
        let (waiting, uploads, parts) = Default::default();
        Self { store, is_hot, waiting, uploads, most_uploads: UPLOADS_AT_ONCE, parts }
    }

    /// One for a run of so many entries.
    pub fn expecting(self, entries: u64) -> Self {
        let uploads = entries / u64::from(self.store.sizes.part_entries) / PARTS_PER_UPLOAD;
        Self { most_uploads: (uploads as usize).clamp(UPLOADS_AT_ONCE, MOST_UPLOADS), ..self }
    }

    pub async fn write(&mut self, entries: Vec<Entry>) -> Result<()> {
        let full = self.store.sizes.part_entries as usize;
        self.waiting.extend(entries);
        while self.waiting.len() >= full {
            self.upload(full).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Part>> {
        if !self.waiting.is_empty() {
            self.upload(self.waiting.len()).await?;
        }
        self.wait_until_only(0).await?;
        self.parts.sort_by_key(|(place, _)| *place);
        Ok(self.parts.into_iter().map(|(_, part)| part).collect())
    }

    async fn upload(&mut self, count: usize) -> Result<()> {
        self.wait_until_only(self.most_uploads - 1).await?;
        let (name, entries) =
            (self.store.objects.upload_name(), self.waiting.drain(..count).collect());
        let place = self.parts.len() + self.uploads.len();
        let upload = self.store.clone().write_part(name, entries, self.is_hot);
        self.uploads.spawn(async move { Ok((place, upload.await?)) });
        Ok(())
    }

    async fn wait_until_only(&mut self, uploads: usize) -> Result<()> {
        while self.uploads.len() > uploads
            && let Some(done) = self.uploads.join_next().await
        {
            self.parts.push(done.map_err(crate::stopped)??);
        }
        Ok(())
    }
}
