//! A writer's places in its sources, which move with the rows that it saves (R16).
//!
//! A move says where the offset must stand, so two processes cannot both save the rows after it.
//! That needs no epoch, and so the tasks of one connector can share a name and trade partitions.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::conflict::Reason;
use crate::{Change, Refusal, Table};

/// How many offsets a table holds for all its writers. Each of its checkpoints has them all.
pub const MOST_OFFSETS: usize = 8192;
/// The most bytes in the name of a source or of its writer. A Kafka topic with its partition fits.
pub const LONGEST_SOURCE: usize = 300;

/// The offsets that a table holds, by writer and by source.
pub type SavedOffsets = OrdMap<String, OrdMap<String, u64>>;

/// Moves one offset. None stands for an offset that the table does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Where it must stand now.
    pub from: Option<u64>,
    /// Where it will stand. It may go back.
    pub to: Option<u64>,
}

/// What a commit does to the offsets of one writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets {
    /// The writer.
    pub writer: String,
    /// By source, such as a topic's partition. The writer's other offsets stay.
    pub moves: BTreeMap<String, Move>,
}

impl Offsets {
    /// Whether its names and its length are within the limits.
    pub fn is_well_formed(&self) -> bool {
        let mut names = self.moves.keys().chain([&self.writer]);
        self.moves.len() <= MOST_OFFSETS && names.all(|it| (1..=LONGEST_SOURCE).contains(&it.len()))
    }

    /// How many more offsets the table holds after it.
    pub(crate) fn growth(&self) -> isize {
        let held = |offset: Option<u64>| isize::from(offset.is_some());
        self.moves.values().map(|it| held(it.to) - held(it.from)).sum()
    }

    /// Whether it cannot be judged until the outcome of `other` is known.
    pub(crate) fn depends_on(&self, other: &Self) -> bool {
        let shares_one = || self.moves.keys().any(|source| other.moves.contains_key(source));
        self.writer == other.writer && shares_one() || self.growth() > 0 && other.growth() > 0
    }
}

impl Table {
    pub(crate) fn check_offsets(&self, change: &Change) -> Result<(), Refusal> {
        let Some(offsets) = &change.offsets else { return Ok(()) };
        if !offsets.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        let held = |source| self.offsets.get(&offsets.writer)?.get(source).copied();
        if offsets.moves.iter().any(|(source, it)| held(source) != it.from) {
            return Err(Refusal::Conflict(self.mark.version, Reason::Sequence));
        }
        match self.has_room_for(offsets) {
            true => Ok(()),
            false => Err(Refusal::Malformed),
        }
    }

    /// Whether it holds no more offsets than it may after these moves.
    pub fn has_room_for(&self, offsets: &Offsets) -> bool {
        let count: usize = self.offsets.values().map(OrdMap::len).sum();
        count.saturating_add_signed(offsets.growth()) <= MOST_OFFSETS
    }

    /// Sets each offset to where its move ends.
    pub fn move_offsets(&mut self, Offsets { writer, moves }: &Offsets) {
        let mut held = self.offsets.remove(writer).unwrap_or_default();
        for (source, Move { to, .. }) in moves {
            match to {
                Some(offset) => held.insert(source.clone(), *offset),
                None => held.remove(source),
            };
        }
        if !held.is_empty() {
            self.offsets.insert(writer.clone(), held);
        }
    }
}
