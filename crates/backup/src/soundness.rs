//! Telling a sound object from a damaged one, by its bytes alone.

use bytes::Bytes;
use ledgerline_bucket::Objects;
use ledgerline_data::{Source, check_file};
use ledgerline_format::backup::has_sound_frames;
use ledgerline_format::{Action, DataFile, Error, Record, Result, Segment, TableId};

/// An object that never changes: its key, and what it must hold.
pub type Wanted = (String, Contents);

/// What an object must hold.
#[derive(Clone, Debug)]
pub enum Contents {
    /// Metadata, in frames that each have a checksum.
    Frames,
    /// This data file.
    File(Box<DataFile>),
    /// These data files, each at its place (R17).
    Shared(TableId, Vec<DataFile>),
}

impl Contents {
    /// The object's length, if that is known.
    pub fn length(&self) -> Option<u64> {
        if let Self::File(file) = self { Some(file.bytes) } else { None }
    }

    /// Fails with `Corrupt` unless these bytes, which lie at `key` in `objects`, are sound.
    pub async fn check(&self, objects: &Objects, key: &str, bytes: &Bytes) -> Result<()> {
        let is_sound = match self {
            Self::Frames => has_sound_frames(bytes),
            Self::Shared(_, files) => files.iter().all(|file| file.cut_from(bytes, 0).is_some()),
            Self::File(file) if file.place().is_some() => file.is_all_of(bytes),
            Self::File(file) => {
                let source = Source { objects: objects.clone(), key: key.to_owned() };
                let in_memory = DataFile::clone(file).enclosing(bytes.clone());
                in_memory.bytes == file.bytes
                    && Box::pin(check_file(source, &in_memory)).await? == file.rows
            }
        };
        is_sound.then_some(()).ok_or_else(|| Error::corrupt(key, "its checksum does not match"))
    }
}

/// The data files of the changes that a segment accepts.
pub fn added_by(segment: &Segment) -> impl Iterator<Item = &DataFile> {
    segment.records.iter().flat_map(|record| match record {
        Record::Accepted { action: Action::Change(change), .. } => change.add.as_slice(),
        _ => &[],
    })
}
