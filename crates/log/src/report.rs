//! A confirmed head on its way to another process, with its verdicts applied.
//!
//! Most of it is in *sections* that never change: what the newest checkpoint's root says, and batches of
//! the commits after it. So each is encoded once, and whoever holds one is not sent it again.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::{
    Action, Checkpoints, Commit, Content, Definition, Entry, FileName, Floor, Manifest, Mark,
    Operation, Part, RequestId, Result, State, Stretch, Tail, Verdict, Version, codec,
};
use ledgerline_manifest::Commits;
use serde::{Deserialize, Serialize};

use crate::{Base, Floors, Head, Limit, Log, Target};

/// A batch ends before each multiple of this version.
const BATCH: Version = 256;
/// No report is made of more commits than this, or of more files than this beyond one for each commit.
const MOST_COMMITS: usize = 65_536;
const MOST_MORE_FILES: usize = 16_384;
/// Nor of more keys, which is 64 times as many as call for a checkpoint.
const MOST_KEYS: usize = 8 << 20;
/// So many names fit in a call.
const MOST_NAMED: usize = 64;

/// A head as a relay tells of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    outline: Content,
    /// What its newest checkpoint covers.
    covered: Option<Mark>,
    floors: u64,
    last_floor: Option<Floor>,
    /// The base and then the batches, or none for a reader who needs no commit or file.
    sections: Vec<(Section, Content)>,
}

/// Tells a section from every other of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Section {
    /// By its checkpoint's root.
    Base(Option<FileName>),
    /// By its first version and its last commit.
    Batch(Version, Mark, RequestId),
}

#[derive(Serialize, Deserialize)]
struct Outline {
    /// Abridged, and with only a [sketch] of its queue.
    state: State,
    /// The last commit that the log's own segments complete.
    noted: Mark,
}

#[derive(Serialize, Deserialize)]
struct Grounds {
    manifest: Arc<Manifest>,
    definition: Option<Arc<Definition>>,
    earlier: Checkpoints,
    stretch: Option<Arc<Stretch>>,
}

codec::kinds!(b'o' => Outline, b'4' => Grounds);

impl Report {
    /// About how long it is.
    pub fn bytes(&self) -> usize {
        self.sections.iter().map(|(_, it)| it.0.len()).sum::<usize>() + self.outline.0.len()
    }

    /// The sections that the next report may leave out.
    pub fn sections(&self) -> Vec<Section> {
        self.sections.iter().map(|(name, _)| *name).take(MOST_NAMED).collect()
    }

    /// The same report, for one who holds these sections. It is of use only once it is filled again.
    pub fn without(mut self, held: &[Section]) -> Self {
        let held = self.sections.iter_mut().filter(|(name, _)| held.contains(name));
        held.for_each(|(_, content)| content.0.clear());
        self
    }

    /// Leaves out and gives the sections that would make it longer than this, the oldest first.
    pub fn shorten(&mut self, most_bytes: usize) -> Vec<(Section, Content)> {
        let mut bytes = self.bytes();
        let present = self.sections.iter_mut().filter(|(_, content)| !content.0.is_empty());
        let taken = present.map_while(|(name, content)| {
            (bytes > most_bytes).then_some(())?;
            bytes -= content.0.len();
            Some((*name, Content(std::mem::take(&mut content.0))))
        });
        taken.collect()
    }

    /// The sections that were left out, each with the place for its content.
    pub fn gaps(&mut self) -> impl Iterator<Item = &mut (Section, Content)> {
        self.sections.iter_mut().filter(|(_, content)| content.0.is_empty())
    }

    /// Takes the sections that were [left out](Self::without) from an earlier report, if it has them.
    pub fn filled_from(mut self, earlier: Option<&Self>) -> Option<Self> {
        for (name, content) in self.gaps() {
            *content = earlier?.section(*name)?;
        }
        Some(self)
    }

    /// With its sections only if `target` may need them.
    pub fn for_target(&self, target: Option<Target>) -> Self {
        let is_recent = |target| self.covered.is_none_or(|mark| Limit::from(target).includes(mark));
        let sections = if target.is_some_and(is_recent) { self.sections.clone() } else { vec![] };
        Self { outline: self.outline.clone(), sections, ..*self }
    }

    fn section(&self, name: Section) -> Option<Content> {
        self.sections.iter().find_map(|(it, content)| (*it == name).then(|| content.clone()))
    }
}

/// Of a queue, what a view goes by: how early it is, its transactions, and its new definitions.
fn sketch(state: &State) -> impl Iterator<Item = Entry> {
    let earliest = state.queue.iter().enumerate().min_by_key(|(_, it)| it.time).map(|(at, _)| at);
    state.queue.iter().enumerate().filter_map(move |(place, entry)| match &entry.action {
        Action::Change(it) if it.definition.is_some() || it.operation == Operation::Drop => {
            Some(entry.clone())
        }
        _ if entry.part.is_none() && Some(place) != earliest => None,
        _ => Some(Entry {
            action: Action::Nothing,
            part: entry.part.clone().map(|part| Part { tables: Arc::default(), ..part }),
            ..entry.clone()
        }),
    })
}

impl Log {
    /// The report of a confirmed head whose parts have got these verdicts, unless it would be too long.
    /// It has sections only if `is_whole`, and takes what it can from an `earlier` one of this log.
    pub async fn report(
        &self,
        head: &Head,
        verdicts: &[Verdict],
        is_whole: bool,
        earlier: Option<&Report>,
    ) -> Result<Option<Report>> {
        let (mut state, mut tail) = (head.state.abridged(), head.tail.clone());
        verdicts.iter().for_each(|verdict| state.note(verdict, &mut tail));
        let sections = match is_whole {
            true => self.sections(&state, &tail, earlier).await?,
            false => Some(Vec::new()),
        };
        let mut outline = Outline { state: state.abridged(), noted: head.state.table.mark };
        outline.state.queue = sketch(&state).collect();
        Ok(sections.map(|sections| Report {
            outline: Content(codec::encode(&outline)),
            covered: state.checkpoints.newest().map(|newest| newest.mark),
            floors: head.floors.count,
            last_floor: head.floors.last,
            sections,
        }))
    }

    async fn sections(
        &self,
        state: &State,
        tail: &Tail,
        earlier: Option<&Report>,
    ) -> Result<Option<Vec<(Section, Content)>>> {
        let checkpoint = state.checkpoints.newest();
        let Some(after) = tail.after(checkpoint.map_or(0, |it| it.mark.version)) else {
            return Ok(None);
        };
        let base = self.base(checkpoint).await?;
        // A base from before the table's creation does not cover version 0.
        let commits = if base.definition.is_some() { &after } else { tail.commits() };
        let commits = Vec::from_iter(commits);
        let more_files = commits.iter().map(|it| it.change.listed().saturating_sub(1));
        if commits.len() > MOST_COMMITS || more_files.sum::<usize>() >= MOST_MORE_FILES {
            return Ok(None);
        }
        if commits.iter().map(|it| it.change.keys_within()).sum::<usize>() > MOST_KEYS {
            return Ok(None);
        }
        let section = |name: Section, encode: &dyn Fn() -> Bytes| {
            (name, earlier.and_then(|it| it.section(name)).unwrap_or_else(|| Content(encode())))
        };
        let grounds = section(Section::Base(checkpoint.map(|it| it.root)), &|| {
            codec::encode(&Grounds {
                manifest: base.manifest.clone(),
                definition: base.definition.clone(),
                earlier: base.earlier.clone(),
                stretch: base.stretch.clone(),
            })
        });
        let batch = |commits: &[&Commit]| {
            let (first, last) = (commits.first()?, commits.last()?);
            let name = Section::Batch(first.mark.version, last.mark, last.request);
            Some(section(name, &|| Commits::batch(commits.iter().copied())))
        };
        let batches = commits.chunk_by(|a, b| a.mark.version / BATCH == b.mark.version / BATCH);
        Ok(Some([grounds].into_iter().chain(batches.filter_map(batch)).collect()))
    }

    /// The head that a report tells of, unless it is malformed, and the last commit that a replay of
    /// the log up to there would show.
    pub(crate) fn reported(&self, report: &Report) -> Option<(Head, Mark)> {
        let Outline { state, noted } = codec::decode(&report.outline.0).ok()?;
        let packed = match report.sections.split_first() {
            Some(((_, grounds), batches)) => Some(self.take_sections(&state, grounds, batches)?),
            None => None,
        };
        let floors = Floors { count: report.floors, last: report.last_floor, ..Floors::default() };
        let tail = Tail::new(state.table.mark.version);
        let abridged = Head { is_abridged: true, is_reported: true, ..Head::default() };
        Some((Head { state, tail, floors, packed, ..abridged }, noted))
    }

    fn take_sections(
        &self,
        state: &State,
        grounds: &Content,
        batches: &[(Section, Content)],
    ) -> Option<Commits> {
        let Grounds { manifest, definition, earlier, stretch } = codec::decode(&grounds.0).ok()?;
        let commits = Commits::from_batches(batches.iter().map(|(_, batch)| &batch.0))?;
        let (checkpoint, latest) = (state.checkpoints.newest(), state.table.mark);
        let has_creation = definition.is_none() && state.table.definition.is_some();
        let later = latest.version.checked_sub(checkpoint.map_or(0, |it| it.mark.version))?;
        let is_whole = commits.count().checked_sub(has_creation.into())? as u64 == later
            && commits.last_mark().is_none_or(|last| last == latest);
        if is_whole && checkpoint.is_some() {
            self.keep(Base { checkpoint, manifest, definition, earlier, pin: None, stretch });
        }
        is_whole.then_some(commits)
    }
}

impl Head {
    /// The same head, with all its commits in its tail.
    pub(crate) fn unpacked(self: Arc<Self>) -> Arc<Self> {
        let Some(packed) = &self.packed else { return self };
        let mut tail = Tail::new(self.state.checkpoints.newest().map_or(0, |it| it.mark.version));
        tail.extend(packed.iter().cloned());
        Arc::new(Self { tail, packed: None, ..Self::clone(&self) })
    }

    /// A tail that begins just after this version, if the head reaches back that far. It may stop short.
    pub(crate) fn tail_after(&self, version: Version) -> Tail {
        let next = self.packed.as_ref().and_then(|packed| packed.at(version.saturating_add(1)));
        let Some(next) = next else { return self.tail.clone() };
        let mut tail = Tail::new(version);
        tail.extend([next]);
        tail
    }
}
