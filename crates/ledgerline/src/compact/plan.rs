//! Which files to rewrite together. No I/O.
//!
//! Small files merge only with their neighbours in load order, so bounds on keys and times stay
//! narrow. They merge only into something much larger than any of them, so a row is rewritten a
//! logarithmic number of times.
//!
//! Files from updates and upserts merge apart from appended ones. Their keys are out of load order
//! and their rows tend to die soon, so a few of them would spoil a file's bounds and wear it out.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_data::chosen_erasure_age;
use ledgerline_format::{ColumnId, Field, IdSet, Location, Type, Value};

use super::Effort;
use crate::{Definition, LiveFile, Time};

/// A shorter file costs as much to open, so it weighs as much.
const LEAST_WEIGHT: u64 = 256 << 10;
/// Keeps a job to about a second of requests, so that a backlog is many jobs.
const MOST_FILES: usize = 512;
/// In the background, a group waits until it weighs this much or has a file this old.
const RIPE_WEIGHT: u64 = RIPE_FILES as u64 * LEAST_WEIGHT;
pub const RIPE_FILES: usize = 128;
/// A merge of no more than this is soon done.
pub const LIGHT_BYTES: u64 = 32 << 20;
/// In the background, a small file waits for others for this long at most.
pub const RIPE_AGE: Duration = Duration::from_secs(30);
/// In the background, files merge into so many times the largest of them.
const GAIN: u64 = 6;
/// While they are all young, more are coming fast, and a short wait saves a whole rewrite.
const YOUNG_GAIN: u64 = 64;
/// Under a heavy stream of changes by key, a worn file waits until it is so many seconds old, or this share of it is
/// dead. Scattered keys wear all files alike, so each has its own point in these ranges.
const PRESSED_AGE: Range<f64> = 120.0..600.0;
const PRESSED_SHARE: Range<f64> = 0.3..0.7;
/// A partition is filling if it has gained one part in so many of a finished file within that age.
const FILLING_SHARE: u64 = 8;
/// One sort takes in at most this many times a job's files and bytes.
const SORT_SPAN: usize = 64;
/// Unless a table chooses its own.
pub const LONGEST_ERASURE_AGE: Duration = Duration::from_hours(28 * 24);

/// Files of one partition, in load order, that are written out as one.
pub type Group = Vec<LiveFile>;

/// What a plan follows from, besides the files.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub effort: Effort,
    pub target_bytes: u64,
    pub now: Time,
}

impl Rules {
    /// A file this long is finished. Two that are not never make one far over the target.
    pub fn enough_bytes(self) -> u64 {
        self.target_bytes.div_ceil(2)
    }

    /// Whether so many dead rows are worth a rewrite.
    pub fn is_worn(self, dead: u64, rows: u64) -> bool {
        dead > 0 && (self.effort == Effort::Full || dead >= rows.div_ceil(5))
    }

    /// Whether a file has waited long enough for others to join it.
    pub fn is_ripe(self, live: &LiveFile) -> bool {
        self.effort != Effort::Background || self.age(live) >= RIPE_AGE
    }

    fn age(self, live: &LiveFile) -> Duration {
        match &live.file.location {
            // A stamp that is far ahead came from a wrong clock, and says nothing of its age.
            Location::Own(name) => self.now.since(name.stamp).max(name.stamp.since(self.now)),
            _ => Duration::MAX,
        }
    }

    /// Whether a worn file is rewritten even while a heavy stream would soon wear it out again.
    ///
    /// At a fifth, four rows are copied for each that is dropped. At a half, one is.
    pub fn is_worn_out(self, live: &LiveFile, dead: u64) -> bool {
        // Multiples of the golden ratio spread evenly.
        let place = live.id.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64;
        let within = |range: Range<f64>| range.start + (range.end - range.start) * place;
        dead as f64 >= live.file.rows as f64 * within(PRESSED_SHARE)
            || self.age(live).as_secs_f64() >= within(PRESSED_AGE)
    }

    /// Whether a file is rewritten for any deleted row or dropped field that it holds.
    pub fn is_due_to_erase(self, definition: &Definition, live: &LiveFile) -> bool {
        let written = match live.file.location {
            _ if self.effort == Effort::Full => return true,
            Location::Own(name) => name.stamp,
            Location::Foreign { modified, .. } => modified,
            // Nothing deletes it, so a copy would erase nothing.
            Location::Imported(_) => return false,
        };
        self.now.since(written).max(written.since(self.now)) >= erasure_age(definition)
    }

    /// The small files of a partition that are worth merging.
    pub fn merges(self, partition: &[LiveFile], reserved: &IdSet) -> Vec<Group> {
        let is_small = |live: &&LiveFile| {
            // They were meant to stay where they are, so only a person's call copies them.
            let is_imported = matches!(live.file.location, Location::Imported(_));
            live.file.bytes < self.enough_bytes()
                && !(is_imported && self.effort == Effort::Background)
        };
        let small: Vec<_> = partition.iter().filter(is_small).cloned().collect();
        let (lanes, mut groups) = (self.lanes(small), Vec::new());
        // What others are writing will come back between its neighbours, so no group spans it.
        let stretches = lanes.iter().flat_map(|lane| {
            lane.split(|live| reserved.contains(live.id)).zip(repeat(self.is_filling(lane)))
        });
        for (stretch, is_filling) in stretches {
            let mut bins = fill(stretch, MOST_FILES, self.target_bytes);
            while let Some(bin) = bins.pop() {
                match (0..bin.len()).max_by_key(|index| bin[*index].file.bytes) {
                    _ if bin.len() < 2 => {}
                    Some(largest)
                        if !self.is_gain(bin, &bin[largest])
                            || is_filling && self.is_halfway(bin, &bin[largest]) =>
                    {
                        bins.extend([&bin[..largest], &bin[largest + 1..]]);
                    }
                    _ => groups.push(bin.to_vec()),
                }
            }
        }
        groups.retain(|group| {
            group.iter().map(weight).sum::<u64>() >= RIPE_WEIGHT.min(self.target_bytes)
                || group.iter().any(|live| self.is_ripe(live))
        });
        groups
    }

    /// The files that may merge with each other.
    fn lanes(self, small: Vec<LiveFile>) -> Vec<Vec<LiveFile>> {
        let (amending, appended): (Vec<_>, _) =
            small.iter().cloned().partition(|live| live.file.amends);
        let stay_apart = match self.effort {
            Effort::Background => true,
            // Whoever compacts a few tiny files by hand expects one.
            Effort::Normal => bytes(&small) >= LEAST_WEIGHT,
            Effort::Full => false,
        };
        if stay_apart { vec![appended, amending] } else { vec![small] }
    }

    /// Whether appends come so fast that they will make a finished file within minutes.
    fn is_filling(self, lane: &[LiveFile]) -> bool {
        let fresh = lane.iter().filter(|live| !live.file.amends && !self.is_ripe(live));
        fresh.map(|live| live.file.bytes).fold(0, u64::saturating_add)
            > self.target_bytes / FILLING_SHARE
    }

    /// Whether a merge would neither rid readers of tiny files alone, nor finish a file.
    fn is_halfway(self, bin: &[LiveFile], largest: &LiveFile) -> bool {
        largest.file.bytes >= LEAST_WEIGHT && bytes(bin) < self.target_bytes
    }

    fn is_gain(self, bin: &[LiveFile], largest: &LiveFile) -> bool {
        // Were it always by weight, a crowd of tiny files would take a far larger one along.
        let is_tiny = largest.file.bytes < LEAST_WEIGHT;
        let total = if is_tiny { bin.iter().map(weight).sum() } else { bytes(bin) };
        bytes(bin) >= self.target_bytes
            || match self.effort {
                Effort::Background if bin.iter().any(|live| self.is_ripe(live)) => {
                    total >= GAIN * weight(largest)
                }
                Effort::Background => {
                    total >= if is_tiny { GAIN } else { YOUNG_GAIN } * weight(largest)
                }
                Effort::Normal => 2 * total >= 3 * weight(largest),
                Effort::Full => true,
            }
    }

    /// A partition's files, in as few sorts as is bearable.
    pub fn sorts(self, partition: &[LiveFile]) -> Vec<Group> {
        let most_bytes = self.target_bytes.max(1 << 27).saturating_mul(SORT_SPAN as u64);
        fill(partition, MOST_FILES * SORT_SPAN, most_bytes).into_iter().map(Vec::from).collect()
    }

    /// Gathers small groups, so that one reservation and one commit serve many partitions.
    pub fn jobs(self, groups: Vec<Group>) -> Vec<Vec<Group>> {
        let (mut jobs, mut files, mut size) = (Vec::<Vec<Group>>::new(), 0, 0);
        for group in groups {
            (files, size) = (files + group.len(), size + bytes(&group));
            match jobs.last_mut() {
                Some(job) if files <= MOST_FILES && size <= self.target_bytes => job.push(group),
                _ => {
                    (files, size) = (group.len(), bytes(&group));
                    jobs.push(vec![group]);
                }
            }
        }
        jobs
    }
}

/// A file keeps deleted values until it is this old, so none is rewritten more often for their sake.
pub fn erasure_age(definition: &Definition) -> Duration {
    let usual = definition.retention.max(definition.grace).min(LONGEST_ERASURE_AGE);
    chosen_erasure_age(definition).unwrap_or(usual)
}

/// The fields, at any depth, that a table has had and no longer has.
pub struct Dropped<'a> {
    definition: &'a Definition,
    /// Each with a revision that ended one of its names. The last of those dropped it.
    fields: Vec<(ColumnId, u32)>,
}

impl<'a> Dropped<'a> {
    pub fn from(definition: &'a Definition) -> Self {
        let (mut unseen, mut present) = (Vec::from_iter(&definition.fields), BTreeSet::new());
        while let Some(Field { id, kind, .. }) = unseen.pop() {
            present.insert(*id);
            match kind {
                Type::Struct(members) => unseen.extend(members),
                Type::List(item) | Type::FixedList(item, _) => unseen.push(item),
                Type::Map { key, value } => unseen.extend([&**key, value]),
                _ => {}
            }
        }
        let gone = definition.former_names.iter().filter(|name| !present.contains(&name.id));
        Self { definition, fields: gone.map(|name| (name.id, name.until)).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.fields.is_empty()
    }

    pub fn may_be_in(&self, LiveFile { file, .. }: &LiveFile) -> bool {
        let mut fields = self.fields.iter().filter(|(_, until)| file.revision < *until);
        fields.any(|(id, _)| self.definition.may_be_filled_in(*id, file))
    }
}

fn weight(live: &LiveFile) -> u64 {
    live.file.bytes.max(LEAST_WEIGHT)
}

/// The length of these files together.
pub fn bytes(files: &[LiveFile]) -> u64 {
    files.iter().map(|live| live.file.bytes).fold(0, u64::saturating_add)
}

/// Whether what these files are merged into belongs with the files of updates and upserts.
pub fn mostly_amends(files: &[LiveFile]) -> bool {
    let amending = files.iter().filter(|live| live.file.amends).map(|live| live.file.bytes);
    amending.fold(0, u64::saturating_add) > bytes(files) / 2
}

/// Cuts files into runs, each closed once it reaches either limit.
pub fn fill(files: &[LiveFile], most_files: usize, most_bytes: u64) -> Vec<&[LiveFile]> {
    let (mut bins, mut start, mut size) = (Vec::new(), 0, 0_u64);
    for (index, live) in files.iter().enumerate() {
        size = size.saturating_add(live.file.bytes);
        if size >= most_bytes || index + 1 - start >= most_files || index + 1 == files.len() {
            bins.push(&files[start..=index]);
            (start, size) = (index + 1, 0);
        }
    }
    bins
}

/// A partition field's value, in a form that can be ordered.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cell {
    /// The file was imported, and may hold rows of any partition.
    Mixed,
    Null,
    Whole(i128),
    Bytes(Bytes),
}

/// Splits files by partition, and puts each partition in load order.
pub fn partitions(definition: &Definition, mut files: Vec<LiveFile>) -> Vec<Vec<LiveFile>> {
    files.sort_by_key(|live| live.first_row);
    let mut partitions = BTreeMap::<Vec<Cell>, Vec<LiveFile>>::new();
    for live in files {
        let cells = definition.partition_by.iter().map(|field| {
            match live.file.bounds.get(field.id).map(|bounds| &bounds.min) {
                Some(None) => Cell::Null,
                Some(Some(Value::Int(whole))) => Cell::Whole((*whole).into()),
                Some(Some(Value::Wide(whole))) => Cell::Whole(*whole),
                Some(Some(Value::Bytes(bytes))) => Cell::Bytes(bytes.clone()),
                Some(Some(Value::Float(_))) | None => Cell::Mixed,
            }
        });
        partitions.entry(cells.collect()).or_default().push(live);
    }
    partitions.into_values().collect()
}
