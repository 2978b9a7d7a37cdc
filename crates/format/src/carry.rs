//! Small data files that share an object with others, and so need no put of their own (R17).
//!
//! A writer *encloses* such a file in its request. The segment that accepts the request *carries* it,
//! or else names a *pack* that its committer has written first. Either way the file keeps its name,
//! and cleanup copies it to the key of that name if it is still needed when that segment is trimmed.
//!
//! ```text
//! "LDGL" | CRC-32C of all that follows | 2 | "C" | 0 | length of the frame (4) | the frame | the files
//! ```

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::codec::{self, DecodeError, Framed};
use crate::layout::{self, Area};
use crate::{
    Action, Change, DataFile, Definition, FileName, Location, Position, Record, Request, Segment,
    State, TableId, Write,
};

/// A pack is stamped this far ahead of its log, so that a fence which lands during its put spares it.
pub const PACK_LEAD: Duration = Duration::from_secs(1);

/// The version, kind and packing of a segment that carries files.
const CARRYING: &[u8; 3] = b"\x02C\x00";
const PREAMBLE_BYTES: usize = codec::HEADER_BYTES + size_of::<u32>();
/// Files that lie further apart than this are fetched apart.
const GAP_BYTES: u64 = 64 << 10;
/// One request for several files is no longer than this.
const REQUEST_BYTES: u64 = 4 << 20;

/// Where a file lies that may have no object of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Within {
    /// In memory, on its way to a committer.
    Request(Content),
    /// In a segment or a pack.
    Shared(Place),
}

/// The bytes of an enclosed file.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(transparent)]
pub struct Content(pub Bytes);

impl Serialize for Content {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        codec::note_compressed(self.0.len());
        self.0.serialize(serializer)
    }
}

/// Shows no rows.
impl fmt::Debug for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// A file's place in a shared object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The segment that accepted the file. Once a floor covers it, the file lies at its own key.
    pub position: Position,
    /// The pack that holds the file, if that segment does not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pack: Option<FileName>,
    /// Where the file begins in that object.
    pub offset: u64,
    /// The file's CRC-32C. A paused writer may put other bytes at a trimmed position.
    pub checksum: u32,
}

impl Place {
    /// The key of the shared object.
    pub fn key(&self, table: TableId) -> String {
        match self.pack {
            Some(pack) => layout::file(table.into(), Area::Packs, pack),
            None => layout::segment(table.into(), self.position),
        }
    }

    /// Whether these are the file's bytes.
    pub fn holds(&self, content: &[u8]) -> bool {
        crc32c::crc32c(content) == self.checksum
    }

    fn shares_object_with(&self, other: &Self) -> bool {
        self.pack == other.pack && (self.pack.is_some() || self.position == other.position)
    }
}

impl DataFile {
    /// The same file, to be sent with its commit.
    pub fn enclosing(self, content: Bytes) -> Self {
        let bytes = content.len() as u64;
        Self { within: Some(Arc::new(Within::Request(Content(content)))), bytes, ..self }
    }

    /// Its bytes, if it has yet to be committed and has not been uploaded.
    pub fn enclosed(&self) -> Option<&Bytes> {
        if let Within::Request(content) = self.within.as_deref()? { Some(&content.0) } else { None }
    }

    fn is_hollow(&self) -> bool {
        self.bytes > 0 && self.enclosed().is_some_and(Bytes::is_empty)
    }

    /// Its place, if it was committed within a shared object.
    pub fn place(&self) -> Option<&Place> {
        if let Within::Shared(place) = self.within.as_deref()? { Some(place) } else { None }
    }

    /// Its bytes, out of the part of its shared object that begins at `start`.
    pub fn cut_from(&self, part: &Bytes, start: u64) -> Option<Bytes> {
        let from = usize::try_from(self.place()?.offset.checked_sub(start)?).ok()?;
        let range = from..from.checked_add(usize::try_from(self.bytes).ok()?)?;
        self.is_all_of(part.get(range.clone())?).then(|| part.slice(range))
    }

    /// Whether these are the bytes that its place was given.
    pub fn is_all_of(&self, content: &[u8]) -> bool {
        content.len() as u64 == self.bytes && self.place().is_some_and(|place| place.holds(content))
    }
}

/// Cuts a list of files into those that one request fetches. A file with no place stands alone.
pub fn by_request<T>(
    items: impl IntoIterator<Item = T>,
    file: impl Fn(&T) -> &DataFile,
) -> Vec<Vec<T>> {
    let follows = |group: &[T], next: &DataFile| {
        let (first, last, place) = (file(group.first()?), file(group.last()?), next.place()?);
        let gap = place.offset.checked_sub(last.place()?.offset)?.checked_sub(last.bytes)?;
        let span = (place.offset - first.place()?.offset).saturating_add(next.bytes);
        Some(place.shares_object_with(last.place()?) && gap <= GAP_BYTES && span <= REQUEST_BYTES)
    };
    let mut groups = Vec::<Vec<T>>::new();
    for item in items {
        match groups.last_mut() {
            Some(group) if follows(group, file(&item)) == Some(true) => group.push(item),
            _ => groups.push(vec![item]),
        }
    }
    groups
}

impl Definition {
    /// Whether writers should enclose their small files.
    pub fn wants_enclosed_files(&self) -> bool {
        !self.turns_off("carry-files")
    }
}

impl State {
    /// Whether it is a table's, which may have files within shared objects.
    pub fn shares_objects(&self) -> bool {
        self.table.definition.is_some()
    }

    /// Whether the next record may name this pack. Cleanup deletes those that a fence has passed.
    pub fn may_name_pack(&self, pack: FileName) -> bool {
        pack.stamp >= self.fenced_at
    }
}

impl Change {
    /// The files that it encloses, in order.
    pub fn enclosed(&self) -> impl Iterator<Item = &Bytes> {
        self.add.iter().filter_map(DataFile::enclosed)
    }

    /// Their length.
    pub fn enclosed_bytes(&self) -> u64 {
        self.enclosed().map(|content| content.len() as u64).sum()
    }

    /// Takes out the bytes of the files that it encloses, which are to reach its committer another way.
    pub fn hollow_out(&mut self) -> Vec<(FileName, Content)> {
        let take = |file: &mut DataFile| {
            let (Location::Own(name), content) = (&file.location, file.enclosed()?.clone()) else {
                return None;
            };
            file.within = Some(Arc::new(Within::Request(Content(Bytes::new()))));
            Some((*name, Content(content)))
        };
        self.add.iter_mut().filter_map(take).collect()
    }

    /// Whether the bytes of some file have been taken out. It cannot be accepted until they are back.
    pub fn is_hollow(&self) -> bool {
        self.add.iter().any(DataFile::is_hollow)
    }

    /// Puts back those that can be found.
    pub fn fill(&mut self, mut find: impl FnMut(FileName) -> Option<Content>) {
        for file in self.add.iter_mut().filter(|file| file.is_hollow()) {
            if let Location::Own(name) = file.location
                && let Some(content) = find(name)
            {
                file.within = Some(Arc::new(Within::Request(content)));
            }
        }
    }

    /// Only a committer gives a new file a place, and only in a table that exists.
    pub(crate) fn encloses_rightly(&self, state: &State) -> bool {
        let is_whole = |file: &DataFile| {
            file.enclosed().is_some_and(|content| content.len() as u64 == file.bytes)
                && matches!(file.location, Location::Own(_))
                && state.shares_objects()
        };
        self.add.iter().filter(|file| file.within.is_some()).all(is_whole)
            && self.revive.iter().all(|live| live.file.enclosed().is_none())
    }
}

impl Request {
    /// Its change, if it is a write that has one.
    pub fn change(&self) -> Option<&Change> {
        if let Self::Write(Write { action: Action::Change(it), .. }) = self {
            Some(it)
        } else {
            None
        }
    }
}

impl Record {
    /// Gives its enclosed files places one after another, in a pack or else in its own segment, where
    /// offsets count from the end of the frame until [`Segment::carry`]. Returns their bytes.
    pub fn place_files(
        &mut self,
        position: Position,
        pack: Option<FileName>,
        mut offset: u64,
    ) -> Vec<Bytes> {
        let mut contents = Vec::new();
        for file in self.new_files_if(|file| file.enclosed().is_some()) {
            let Some(content) = file.enclosed().cloned() else { continue };
            let place = Place { position, pack, offset, checksum: crc32c::crc32c(&content) };
            file.within = Some(Arc::new(Within::Shared(place)));
            offset += file.bytes;
            contents.push(content);
        }
        contents
    }

    /// Copies a change that is shared only if it has such files.
    fn new_files_if(
        &mut self,
        is_wanted: impl Fn(&DataFile) -> bool,
    ) -> impl Iterator<Item = &mut DataFile> {
        let change = match self {
            Self::Accepted { action: Action::Change(change), .. } => Some(change),
            _ => None,
        };
        let change = change.filter(|change| change.add.iter().any(&is_wanted));
        let files = change.into_iter().flat_map(|change| Arc::make_mut(change).add.iter_mut());
        files.filter(move |file| is_wanted(file))
    }
}

impl Segment {
    /// Takes on the files that its records have placed in it. It then is what a reader will decode.
    pub fn carry(&mut self, contents: &[Bytes]) {
        let frame = codec::encode_padded(self, 0);
        self.object = Some(carrying(&frame, contents));
        self.count_offsets_from(PREAMBLE_BYTES + frame.len());
    }

    /// How much of an object that begins so it takes to decode it. None if it takes all.
    pub fn frame_end(object: &[u8]) -> Option<usize> {
        let length = codec::after_checksum(object)?.strip_prefix(CARRYING)?.first_chunk()?;
        Some(PREAMBLE_BYTES + u32::from_le_bytes(*length) as usize)
    }

    fn count_offsets_from(&mut self, frame_end: usize) {
        let is_carried = |file: &DataFile| file.place().is_some_and(|place| place.pack.is_none());
        for file in self.records.iter_mut().flat_map(|record| record.new_files_if(is_carried)) {
            if let Some(Within::Shared(place)) = file.within.as_mut().map(Arc::make_mut) {
                place.offset = place.offset.saturating_add(frame_end as u64);
            }
        }
    }
}

fn carrying(frame: &[u8], contents: &[Bytes]) -> Bytes {
    let length = (frame.len() as u32).to_le_bytes();
    let parts = [&length[..], frame].into_iter().chain(contents.iter().map(|it| &it[..]));
    codec::frame(CARRYING, &Vec::from_iter(parts))
}

impl Framed for Segment {
    const KIND: u8 = b'S';
    const VERSIONS: RangeInclusive<u8> = 1..=3;

    fn version(&self) -> u8 {
        if self.floats_parts() { 3 } else { 2 }
    }

    #[inline(never)]
    fn from_body(body: &[u8]) -> Result<Self, DecodeError> {
        codec::from_body(body)
    }

    fn to_object(&self) -> Bytes {
        self.object.clone().unwrap_or_else(|| codec::encode_padded(self, 0))
    }

    /// The files need not be there. Each has a checksum of its own.
    fn from_object(object: &[u8]) -> Result<Self, DecodeError> {
        let end = Self::frame_end(object);
        let frame = end.map_or(Some(object), |end| object.get(PREAMBLE_BYTES..end));
        let frame = frame.ok_or(DecodeError::Checksum)?;
        let mut segment: Self = codec::decode_frame(frame)?;
        segment.is_first_format = codec::is_first_format(frame);
        end.into_iter().for_each(|end| segment.count_offsets_from(end));
        Ok(segment)
    }
}
