//! Copying single objects, each unless the copy has it, in bounded memory.

use bytes::Bytes;
use futures::{StreamExt, stream};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{
    Adoption, DataFile, Error, Floor, Location, LogId, Position, Result, Segment, TableId, codec,
    layout,
};
use ledgerline_log::Logs;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Report, contested, overtaken};

/// Gives the bucket and the key of the file that a table has imported from a URI.
pub type Imports = Box<dyn Fn(TableId, &str) -> Result<(Objects, String)> + Send + Sync>;
/// Hears how much is done, and of how much.
pub type Progress = Box<dyn Fn(u64, u64) + Send + Sync>;

const OBJECTS_AT_ONCE: usize = 256;
/// The files in memory come to this many MiB, and none counts for less than one.
const MEMORY_MIB: u32 = 1024;
/// The same for segments, in KiB. Any more are read a second time.
const HELD_KIB: usize = 512 << 10;

/// A segment that is waiting to be staged.
pub struct Held<'a> {
    position: Position,
    id: u64,
    object: Option<(Bytes, SemaphorePermit<'a>)>,
}

pub struct Copier {
    pub source: Logs,
    pub copy: Logs,
    imports: Imports,
    progress: Progress,
    memory: Semaphore,
    held: Semaphore,
    report: Mutex<Report>,
    /// How many data files have been seen to, and how many are known of.
    files: Mutex<(u64, u64)>,
}

impl Copier {
    pub fn new(source: Logs, copy: Logs, imports: Imports, progress: Progress) -> Self {
        let (memory, report, files) =
            (Semaphore::new(MEMORY_MIB as usize), Mutex::default(), Mutex::default());
        Self {
            source,
            copy,
            imports,
            progress,
            memory,
            held: Semaphore::new(HELD_KIB),
            report,
            files,
        }
    }

    pub fn report(&self) -> Report {
        *self.report.lock()
    }

    /// An object of the source's, which has to be there.
    pub async fn read(&self, key: &str) -> Result<Bytes> {
        let object = self.source.objects().get(key, None, Hedging::Normal).await?;
        Ok(object.ok_or_else(|| Error::missing(key))?.bytes)
    }

    pub async fn write(&self, key: &str, bytes: Bytes) -> Result<()> {
        let length = bytes.len() as u64;
        self.copy.objects().put(key, bytes, Hedging::Normal).await?;
        self.report.lock().bytes += length;
        Ok(())
    }

    pub async fn stage(&self, round: u64, key: &str, object: &[u8]) -> Result<()> {
        self.copy.objects().stage(round, key, object).await?.then_some(()).ok_or_else(contested)
    }

    /// Stages the next floor of one of the copy's logs.
    pub async fn stage_floor(&self, round: u64, log: LogId, floor: Floor) -> Result<()> {
        let copy = self.copy.log(log);
        let floors = copy.floors(copy.known_floors(), Hedging::Normal).await?;
        if floors.cover(floor.position()) {
            return Err(contested());
        }
        self.stage(round, &layout::floor(log, floors.count), &codec::encode(&floor)).await
    }

    /// Keeps a segment until it is staged, if there is room.
    pub fn hold(&self, segment: &Segment, object: Bytes) -> Held<'_> {
        let room = self.held.try_acquire_many(object.len().div_ceil(1 << 10) as u32).ok();
        Held { position: segment.position, id: segment.id, object: room.map(|room| (object, room)) }
    }

    pub async fn stage_segment(&self, round: u64, log: LogId, held: Held<'_>) -> Result<()> {
        let key = layout::segment(log, held.position);
        let object = match held.object {
            Some((object, _)) => object,
            None => Some(self.read(&key).await?)
                .filter(|object| Segment::decode(object).is_ok_and(|it| it.id == held.id))
                .ok_or_else(overtaken)?,
        };
        self.stage(round, &key, &object).await?;
        let report = &mut *self.report.lock();
        (report.segments, report.bytes) = (report.segments + 1, report.bytes + object.len() as u64);
        Ok(())
    }

    /// Copies sets, pieces and the like.
    pub async fn objects(&self, keys: Vec<String>) -> Result<()> {
        let copy = async |key: String| {
            let _room = self.memory.acquire().await;
            if self.copy.objects().get(&key, Some(0..1), Hedging::Normal).await?.is_none() {
                self.write(&key, self.read(&key).await?).await?;
            }
            Ok(())
        };
        all(keys.into_iter().map(copy).collect()).await
    }

    /// Gives each of these files an object of its own in the copy.
    ///
    /// A file that `adoption` has taken twice may have been written over, so it is copied again.
    pub async fn files(
        &self,
        table: TableId,
        files: Vec<DataFile>,
        adoption: Option<&Adoption>,
    ) -> Result<()> {
        self.files.lock().1 += files.len() as u64;
        let mut result = Ok(());
        for files in files.chunks(OBJECTS_AT_ONCE * 16) {
            let copy = async |file: &DataFile| {
                let may_differ = adoption.is_some_and(|it| it.has_readded(&file.location));
                let result = self.file(table, file, may_differ).await;
                let (done, total) = &mut *self.files.lock();
                *done += 1;
                (self.progress)(*done, *total);
                result
            };
            match all(files.iter().map(copy).collect()).await {
                missing @ Err(Error::Corrupt { .. }) => result = result.and(missing),
                other => other?,
            }
        }
        result
    }

    async fn file(
        &self,
        table: TableId,
        DataFile { location, bytes, .. }: &DataFile,
        may_differ: bool,
    ) -> Result<()> {
        let _room =
            self.memory.acquire_many((bytes >> 20).clamp(1, MEMORY_MIB.into()) as u32).await;
        let key = match location {
            Location::Imported(uri) => layout::imported(table, uri),
            inside => inside.key(table).unwrap_or_default(),
        };
        let copy = self.copy.objects().get(&key, Some(0..1), Hedging::Normal).await?;
        if !may_differ && copy.is_some_and(|copy| copy.length == *bytes) {
            return Ok(());
        }
        let (found_at, content) = match location {
            Location::Carried { name, position } => {
                self.source.log(table).carried(*name, *position).read().await?
            }
            Location::Imported(uri) => whole((self.imports)(table, uri)?, *bytes).await?,
            _ => whole((self.source.objects().clone(), key.clone()), *bytes).await?,
        };
        if content.len() as u64 != *bytes {
            return Err(Error::corrupt(&found_at, format!("it should be {bytes} bytes long")));
        }
        self.write(&key, content).await?;
        self.report.lock().files += 1;
        Ok(())
    }
}

/// Asks for a byte too many, which shows if the file is too long.
async fn whole((objects, key): (Objects, String), bytes: u64) -> Result<(String, Bytes)> {
    let object = objects.get(&key, Some(0..bytes.saturating_add(1)), Hedging::Normal).await?;
    let content = object.ok_or_else(|| Error::missing(&key))?.bytes;
    Ok((key, content))
}

/// Goes on past an object that is missing, which cleanup may just have taken, and then fails.
/// The next round finds the rest in the copy, so even a very long one is overtaken only once.
async fn all(copies: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    let (mut copies, mut result) = (stream::iter(copies).buffer_unordered(OBJECTS_AT_ONCE), Ok(()));
    while let Some(copied) = copies.next().await {
        match copied {
            Err(Error::Corrupt { .. }) => result = result.and(copied),
            other => other?,
        }
    }
    result
}
