//! A block: about a thousand files, stored by column.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::codec::{self, DecodeError, Framed};
use ledgerline_format::{
    Bounds, Content, DataFile, DeferredBounds, FileId, FileName, LiveFile, Location, Place, Seal,
    Time, Totals, Within,
};
use serde::{Deserialize, Serialize};

use crate::columns::{BoundsColumns, Codes, Numbers, Strings};
use crate::packing::{Pack, packed};

const OWN: u8 = 0;
const FOREIGN: u8 = 1;
const IMPORTED: u8 = 2;
const IN_SEGMENT: u8 = 1;
const IN_PACK: u8 = 2;

/// Its methods give `None` only for a row that a well-formed block could not have.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Block {
    ids: Numbers,
    first_rows: Numbers,
    bytes: Numbers,
    rows: Numbers,
    revisions: Numbers,
    locations: Codes,
    stamps: Numbers,
    numbers: Numbers,
    names: Strings,
    stores_ids: Codes,
    lowest_ids: Numbers,
    highest_ids: Numbers,
    #[serde(default)]
    amends: Codes,
    #[serde(default)]
    sealed: Codes,
    #[serde(default)]
    checksums: Numbers,
    #[serde(default, skip_serializing_if = "Strings::is_empty")]
    parts: Strings,
    #[serde(default, skip_serializing_if = "Strings::is_empty")]
    adopted: Strings,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    places: Option<Box<Places>>,
    pub bounds: Arc<BoundsColumns>,
    /// Present after [`Self::defer_bounds`].
    #[serde(skip)]
    deferred: Option<Arc<DeferredBounds>>,
}

/// Where the files lie that share objects.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Places {
    objects: Codes,
    positions: Numbers,
    offsets: Numbers,
    checksums: Numbers,
    pack_stamps: Numbers,
    pack_origins: Numbers,
    pack_numbers: Numbers,
}

impl Places {
    #[inline(always)]
    fn get(&self, row: usize) -> Option<Place> {
        let pack = match self.objects.get(row) {
            IN_SEGMENT => None,
            IN_PACK => Some(FileName {
                stamp: Time(self.pack_stamps.get(row)?.cast_signed()),
                origin: self.pack_origins.get(row)?,
                number: self.pack_numbers.get(row)?.try_into().ok()?,
            }),
            _ => return None,
        };
        let (position, offset) = (self.positions.get(row)?, self.offsets.get(row)?);
        Some(Place { position, pack, offset, checksum: self.checksums.get(row)?.try_into().ok()? })
    }

    fn set(&mut self, row: usize, place: &Place) {
        self.objects.set(row, if place.pack.is_some() { IN_PACK } else { IN_SEGMENT });
        self.positions.set(row, place.position);
        self.offsets.set(row, place.offset);
        self.checksums.set(row, place.checksum.into());
        if let Some(pack) = place.pack {
            self.pack_stamps.set(row, pack.stamp.0.cast_unsigned());
            self.pack_origins.set(row, pack.origin);
            self.pack_numbers.set(row, pack.number.into());
        }
    }
}

codec::kinds!(b'B' => Block, b'1' => Repacked);

packed!(Places { objects, positions, offsets, checksums, pack_stamps, pack_origins, pack_numbers });
packed!(Block {
    ids, first_rows, bytes, rows, revisions, locations, stamps, numbers, names, stores_ids,
    lowest_ids, highest_ids, amends, sealed, checksums, parts, adopted, places, bounds; deferred
});

/// A block as a relay sends it.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Repacked(Content);

/// A block from a frame of either kind.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct AnyBlock(pub Block);

impl Framed for AnyBlock {
    const KIND: u8 = Block::KIND;

    fn from_object(frame: &[u8]) -> Result<Self, DecodeError> {
        let malformed = || DecodeError::Malformed("its columns are cut short".to_owned());
        let block = match codec::decode(frame) {
            Ok(Repacked(Content(mut packed))) => Block::unpack(&mut packed).ok_or_else(malformed),
            Err(_) => codec::decode(frame),
        };
        block.map(Self)
    }
}

/// A frame of a piece that reads the same as this one, and for a block far faster.
pub fn repack(frame: Bytes) -> Bytes {
    let repacked = |block: Block| codec::encode(&Repacked(Content(block.to_packed())));
    codec::decode(&frame).map_or(frame, repacked)
}

impl Block {
    pub fn ids(&self) -> &[FileId] {
        self.ids.as_slice()
    }

    pub fn totals(&self, row: usize) -> Option<Totals> {
        Some(Totals { files: 1, bytes: self.bytes.get(row)?, rows: self.rows.get(row)? })
    }

    /// For a block of which nothing more is wanted than most of its files. They then share its bounds.
    pub fn defer_bounds(&mut self) {
        let columns = self.bounds.clone();
        self.deferred = Some(DeferredBounds::new(self.ids().len(), move |row| columns.get(row)));
    }

    /// Inlined, so that a plan builds each of its thousands of files where that will stay.
    #[inline(always)]
    pub fn file(&self, row: usize) -> Option<LiveFile> {
        let stored_ids = match self.stores_ids.get(row) {
            0 => None,
            _ => Some((self.lowest_ids.get(row)?, self.highest_ids.get(row)?)),
        };
        let seal = match self.sealed.get(row) {
            0 => None,
            _ => Some(Seal {
                checksums: self.checksums.get(row)?,
                modified: Time(self.stamps.get(row)?.cast_signed()),
                parts: self.parts.get(row).unwrap_or_default().to_vec().into(),
                adopted: match self.adopted.get(row).unwrap_or_default() {
                    [] => None,
                    body => Some(codec::from_body(body).ok()?),
                },
            }),
        };
        let within = match self.places.as_ref().filter(|places| places.objects.get(row) != 0) {
            Some(places) => Some(Within::Shared(places.get(row)?).into()),
            None => None,
        };
        let file = DataFile {
            location: self.location(row)?,
            bytes: self.bytes.get(row)?,
            rows: self.rows.get(row)?,
            revision: self.revisions.get(row)?.try_into().ok()?,
            bounds: Bounds(match &self.deferred {
                Some(deferred) => deferred.row(row),
                None => self.bounds.get(row).into(),
            }),
            stored_ids,
            amends: self.amends.get(row) != 0,
            seal,
            within,
        };
        Some(LiveFile { id: self.ids.get(row)?, first_row: self.first_rows.get(row)?, file })
    }

    #[inline(always)]
    fn location(&self, row: usize) -> Option<Location> {
        let name = self.names.get(row)?;
        let stamp = || Some(Time(self.stamps.get(row)?.cast_signed()));
        let text = || String::from_utf8(name.to_vec()).ok();
        Some(match self.locations.get(row) {
            OWN => Location::Own(FileName {
                stamp: stamp()?,
                origin: u64::from_le_bytes(name.try_into().ok()?),
                number: self.numbers.get(row)?.try_into().ok()?,
            }),
            FOREIGN => Location::Foreign { path: text()?, modified: stamp()? },
            IMPORTED => Location::Imported(text()?),
            _ => return None,
        })
    }

    pub fn push(&mut self, LiveFile { id, first_row, file }: &LiveFile) {
        let row = self.ids().len();
        self.ids.set(row, *id);
        self.first_rows.set(row, *first_row);
        self.bytes.set(row, file.bytes);
        self.rows.set(row, file.rows);
        self.revisions.set(row, file.revision.into());
        Arc::make_mut(&mut self.bounds).set(row, &file.bounds);
        if let Some((lowest, highest)) = file.stored_ids {
            self.stores_ids.set(row, 1);
            self.lowest_ids.set(row, lowest);
            self.highest_ids.set(row, highest);
        }
        if file.amends {
            self.amends.set(row, 1);
        }
        if let Some(place) = file.place() {
            self.places.get_or_insert_default().set(row, place);
        }
        match &file.location {
            Location::Own(name) => {
                self.stamps.set(row, name.stamp.0.cast_unsigned());
                self.numbers.set(row, name.number.into());
                self.names.set(row, &name.origin.to_le_bytes());
            }
            Location::Foreign { path, modified } => {
                self.locations.set(row, FOREIGN);
                self.stamps.set(row, modified.0.cast_unsigned());
                self.names.set(row, path.as_bytes());
            }
            Location::Imported(uri) => {
                self.locations.set(row, IMPORTED);
                self.names.set(row, uri.as_bytes());
                if let Some(seal) = &file.seal {
                    self.sealed.set(row, 1);
                    self.checksums.set(row, seal.checksums);
                    self.stamps.set(row, seal.modified.0.cast_unsigned());
                    if !seal.parts.is_empty() {
                        self.parts.set(row, &seal.parts);
                    }
                    if let Some(adopted) = &seal.adopted {
                        self.adopted.set(row, &codec::to_body(adopted));
                    }
                }
            }
        }
    }
}
