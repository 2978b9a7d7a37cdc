//! Taking one of the copy's logs further, with all that its retained versions and its pins need.
//!
//! Everything is gathered first, which is where the source's cleanup may get in the way. Only then is
//! anything staged, since a round that fails after that leaves a detour at each of its keys.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Change, Checkpoint, Commit, DataFile, Error, Fence, FileName, Filter, Floor, LiveFile,
    Location, LogId, Pin, Pinned, Position, Record, Result, Root, Segment, State, Version,
};
use ledgerline_log::{Head, Log};

use crate::copier::{Copier, Held};
use crate::cut::Cut;
use crate::overtaken;

const SEGMENTS_AT_ONCE: u64 = 64;
const PINS_AT_ONCE: usize = 16;

pub struct Extension<'a> {
    copier: &'a Copier,
    source: Arc<Log>,
    /// The copy's log as it is.
    from: State,
    /// A head of the source's that the cut will have. What has expired by it is not copied.
    seen: Arc<Head>,
    /// The copy's log as it will be with what has been gathered.
    pub state: State,
    /// The floor that the copy is to get, if the source has trimmed what came next.
    leap: Option<Checkpoint>,
    segments: Vec<Held<'a>>,
    /// The files to copy once the segments are read, which the source may trim at any time.
    files: Vec<DataFile>,
}

impl<'a> Extension<'a> {
    /// Gathers what `seen` has, or its first `most` positions.
    pub async fn begin(
        copier: &'a Copier,
        log: LogId,
        from: State,
        seen: Arc<Head>,
        most: Position,
    ) -> Result<Self> {
        let leap = seen.floors.checkpoint().filter(|floor| floor.position > from.position);
        let (source, state) = (copier.source.log(log), from.clone());
        let mut this = Self {
            copier,
            source,
            from,
            seen,
            state,
            leap,
            segments: Vec::new(),
            files: Vec::new(),
        };
        if leap.is_some_and(|floor| floor.number > this.seen.state.fence.checkpoint) {
            return Err(overtaken());
        }
        // These three are what cleanup takes next.
        let until = this.start().saturating_add(most).min(this.seen.state.position);
        let root = OptionFuture::from(leap.map(|floor| this.copy_checkpoint(floor)))
            .map(Option::transpose);
        let (root, oldest, run) =
            futures::try_join!(root, this.oldest_files(), this.read_run(this.start(), until))?;
        this.state = root.unwrap_or(this.state);
        this.want(oldest);
        this.take_run(run).await?;
        this.gather(until, Cut::ALL).await?;
        this.copy_files().await.map(|()| this)
    }

    /// Gathers the rest of a cut from a later head. `was_whole` says that the copy has all that its state needs.
    pub async fn finish(mut self, head: &Head, cut: Cut, was_whole: bool) -> Result<Self> {
        if head.state.position < self.from.position {
            // Another backup has got further, or this is not the lake that was copied.
            return Err(Error::Unavailable("the backup is ahead of its source".to_owned()));
        }
        if was_whole && head.state.segment == self.from.segment {
            return Ok(self);
        }
        self.gather(head.state.position, cut).await?;
        if !cut.has(&self.state) {
            return Err(overtaken());
        }
        let state = self.state.clone();
        let queued = Vec::from_iter(state.queue.iter().filter_map(|entry| match &entry.action {
            Action::Change(change) => Some(change),
            _ => None,
        }));
        let old = &self.from.table;
        let is_old =
            |pin: &Pin| old.pins.contains_key(&pin.id) || old.released.contains_key(&pin.id);
        let pins = state.table.pins.values().chain(state.table.released.values());
        let pins = pins.filter(|pin| !was_whole || self.leap.is_some() || !is_old(pin));
        let pins = Vec::from_iter(pins.map(|pin| self.copy_pin(pin, was_whole)));
        let sets = Vec::from_iter(queued.iter().flat_map(|change| change.set_files()));
        let pinned = stream::iter(pins).buffered(PINS_AT_ONCE).try_concat();
        let (pinned, ()) = futures::try_join!(pinned, self.objects(Area::Sets, sets))?;
        self.want(pinned);
        queued.into_iter().for_each(|change| self.want_those_of(change));
        self.copy_files().await.map(|()| self)
    }

    pub fn log(&self) -> LogId {
        self.source.id()
    }

    pub fn seen_fence(&self) -> Fence {
        self.seen.state.fence
    }

    pub fn is_empty(&self) -> bool {
        self.state.position == self.from.position
    }

    /// Stages what has been gathered.
    pub async fn stage(&mut self, round: u64) -> Result<()> {
        let (copier, log) = (self.copier, self.log());
        let stages = Vec::from_iter(
            self.segments.drain(..).map(|held| copier.stage_segment(round, log, held)),
        );
        let segments =
            stream::iter(stages).buffer_unordered(SEGMENTS_AT_ONCE as usize).try_collect::<()>();
        let leap = async {
            let Some(floor) = self.leap else { return Ok(()) };
            // Whoever writes to the copy must meet this round, or its floor would bury their commit.
            let position = self.from.position + 1;
            let (key, blank) = (
                layout::segment(log, position),
                Segment { position, ..Segment::default() }.encode(),
            );
            let floor = copier.stage_floor(round, log, Floor::At(floor));
            futures::try_join!(copier.stage(round, &key, &blank), floor).map(drop)
        };
        futures::try_join!(segments, leap).map(drop)
    }

    async fn gather(&mut self, until: Position, cut: Cut) -> Result<()> {
        while self.state.position < until {
            let mut run = self.read_run(self.state.position, until).await?;
            let admitted = run.iter().take_while(|(segment, _)| cut.admits(segment)).count();
            let is_last = run.drain(admitted..).count() > 0;
            self.take_run(run).await?;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// The position after which segments are copied.
    fn start(&self) -> Position {
        self.leap.map_or(self.from.position, |floor| floor.position)
    }

    fn oldest(&self) -> Version {
        self.seen.state.fence.oldest
    }

    /// The next segments with their objects, which a floor read has confirmed (R1).
    async fn read_run(&self, after: Position, until: Position) -> Result<Vec<(Segment, Bytes)>> {
        let (first, last) = (after + 1, until.min(after + SEGMENTS_AT_ONCE));
        if first > last {
            return Ok(Vec::new());
        }
        let read = async |position| {
            let key = layout::segment(self.log(), position);
            let object = self.copier.read(&key).await?;
            let segment =
                Segment::decode(&object).map_err(|error| Error::undecodable(&key, &error))?;
            Ok((segment, object))
        };
        let run = try_join_all((first..=last).map(read)).await;
        if self.source.floors(self.source.known_floors(), Hedging::Normal).await?.cover(first) {
            return Err(overtaken());
        }
        run
    }

    async fn take_run(&mut self, run: Vec<(Segment, Bytes)>) -> Result<()> {
        let (log, mut commits, mut checkpoints) = (self.log(), Vec::<Commit>::new(), Vec::new());
        for (segment, _) in &run {
            if !self.state.precedes(segment) {
                let key = layout::segment(log, segment.position);
                return Err(Error::corrupt(&key, "it does not follow the backup's last segment"));
            }
            self.state.apply(segment, &mut commits);
            checkpoints.extend(segment.records.iter().filter_map(|record| match record {
                Record::Accepted { action: Action::Checkpoint(checkpoint), .. } => {
                    Some(*checkpoint)
                }
                _ => None,
            }));
        }
        checkpoints
            .retain(|checkpoint| self.leap.is_none_or(|floor| checkpoint.number > floor.number));
        let (retired, oldest) = (self.retired().await?, self.oldest());
        commits.retain(|commit| Some(commit.mark.version) > retired);
        for commit in commits.iter().filter(|commit| commit.mark.version > oldest) {
            self.want_those_of(&commit.change);
        }
        self.segments
            .extend(run.into_iter().map(|(segment, object)| self.copier.hold(&segment, object)));
        let sets = Vec::from_iter(commits.iter().flat_map(|commit| commit.change.set_files()));
        let checkpoints = try_join_all(checkpoints.into_iter().map(|it| self.copy_checkpoint(it)));
        futures::try_join!(checkpoints, self.objects(Area::Sets, sets)).map(drop)
    }

    /// The source may have deleted the sets of the commits up to this version.
    async fn retired(&self) -> Result<Option<Version>> {
        let number = self.seen.state.fence.checkpoint;
        if self.oldest() <= self.from.table.mark.version {
            return Ok(None);
        }
        let checkpoint = self.source.checkpoint_where(&self.seen, |it| it.number <= number).await?;
        Ok(checkpoint.map(|checkpoint| checkpoint.mark.version))
    }

    /// Copies its root, its pieces and its write set, and gives its state.
    async fn copy_checkpoint(&self, checkpoint: Checkpoint) -> Result<State> {
        let root: Root = self.copy_frame(checkpoint.root).await?;
        let write_sets =
            root.stretch.iter().flat_map(|stretch| &stretch.write_sets).map(|it| it.name);
        let own = write_sets.filter(|name| name.stamp == checkpoint.root.stamp);
        let names = Vec::from_iter(root.manifest.pieces().chain(own));
        self.objects(Area::Checkpoints, names).await?;
        Ok(root.state)
    }

    /// Copies its snapshot, and gives the files that only a pin may keep.
    async fn copy_pin(&self, pin: &Pin, was_whole: bool) -> Result<Vec<DataFile>> {
        let Pinned { table, manifest, .. } = self.copy_frame(pin.snapshot).await?;
        self.objects(Area::Checkpoints, Vec::from_iter(manifest.pieces())).await?;
        if !self.state.table.pins.contains_key(&pin.id)
            || was_whole && pin.mark.version >= self.oldest()
        {
            return Ok(Vec::new());
        }
        let files =
            self.copier.source.manifests().files(table, &manifest, &[], &Filter::ALL).await?;
        Ok(files.into_iter().map(|live| live.file).collect())
    }

    async fn copy_frame<T: Framed>(&self, name: FileName) -> Result<T> {
        let key = layout::file(self.log(), Area::Checkpoints, name);
        let object = self.copier.read(&key).await?;
        let value = codec::decode(&object).map_err(|error| Error::undecodable(&key, &error))?;
        self.copier.write(&key, object).await.map(|()| value)
    }

    async fn objects(&self, area: Area, names: impl IntoIterator<Item = FileName>) -> Result<()> {
        let keys = names.into_iter().map(|name| layout::file(self.log(), area, name)).collect();
        self.copier.objects(keys).await
    }

    /// Those files of the oldest retained version that the copy may lack.
    async fn oldest_files(&self) -> Result<Vec<DataFile>> {
        let (oldest, has_leapt) = (self.oldest(), self.leap.is_some());
        let table = match self.log() {
            LogId::Table(table) if has_leapt || oldest > self.from.table.mark.version => table,
            _ => return Ok(Vec::new()),
        };
        let start =
            self.source.checkpoint_where(&self.seen, |it| it.mark.version <= oldest).await?;
        let base = self.source.base(start).await?;
        let first = start.filter(|_| base.definition.is_some()).map_or(0, |it| it.mark.version + 1);
        let tail = self.source.commits(&self.seen, first..=oldest).try_concat().await?;
        let files = self
            .copier
            .source
            .manifests()
            .files(table, &base.manifest, &tail, &Filter::ALL)
            .await?;
        let next_file = self.from.table.next_file;
        let may_lack = |live: &LiveFile| {
            live.id >= next_file
                || has_leapt && matches!(live.file.location, Location::Carried { .. })
        };
        // If cleanup overtakes this round, the next one's oldest version has new files, and it takes those first.
        Ok(files.into_iter().rev().filter(may_lack).map(|live| live.file).collect())
    }

    fn want_those_of(&mut self, change: &Change) {
        self.want(change.add.iter().chain(change.revive.iter().map(|live| &live.file)).cloned());
    }

    /// Leaves out the carried files whose segments are yet to be copied.
    fn want(&mut self, files: impl IntoIterator<Item = DataFile>) {
        let floor = self.start();
        let has_come = |file: &DataFile| matches!(file.location, Location::Carried { position, .. } if position > floor);
        self.files.extend(files.into_iter().filter(|file| !has_come(file)));
    }

    async fn copy_files(&mut self) -> Result<()> {
        let LogId::Table(table) = self.log() else { return Ok(()) };
        let adoption = self.state.table.definition.as_ref().and_then(|it| it.adoption.as_deref());
        self.copier.files(table, std::mem::take(&mut self.files), adoption).await
    }
}
