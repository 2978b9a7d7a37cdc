//! A named subscriber's place among the offsets of its output (R20).
//!
//! It takes two entries, which move together. The *offset* has the version. The *date* has that
//! commit's time, since a log that loses its end gives the same numbers again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::conflict::Reason;
use crate::subscriber::WRITER;
use crate::{Action, Mark, Move, Offsets, Refusal, State, Table, TableId, Time, Version};

/// The offset of a subscriber that has been unsubscribed.
const ENDED: u64 = u64::MAX;

/// The last commit that a subscriber is done with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reached {
    /// Its version.
    pub version: Version,
    /// Its time, unless a release that keeps none saved the place.
    pub time: Option<Time>,
}

impl Reached {
    /// Stands for the place of a subscriber that has been unsubscribed.
    pub const ENDED: Self = Self { version: ENDED, time: None };
}

impl From<Mark> for Reached {
    fn from(Mark { version, time, .. }: Mark) -> Self {
        Self { version, time: Some(time) }
    }
}

/// Whose place an offset is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlaceKey {
    /// The table that the subscriber follows.
    pub table: TableId,
    /// Its name.
    pub name: String,
    /// Its id.
    pub id: u64,
}

impl PlaceKey {
    pub(crate) fn parse(source: &str) -> Option<Self> {
        let (table, rest) = source.split_once('/')?;
        let (name, id) = rest.rsplit_once('/')?;
        Some(Self { table: TableId(hex(table)?), id: hex(id)?, name: name.to_owned() })
    }

    /// The source of its offset.
    pub fn source(&self) -> String {
        format!("{}/{}/{:016x}", self.table, self.name, self.id)
    }
}

/// The source of a date. It repeats the version, since an older release moves the offset alone.
struct DateKey {
    id: u64,
    version: Version,
    /// The version of the output that its writer had read.
    seen: Version,
}

impl DateKey {
    fn parse(source: &str) -> Option<Self> {
        let (id, rest) = source.strip_prefix("time/")?.split_once('/')?;
        let (version, seen) = rest.split_once('/')?;
        Some(Self { id: hex(id)?, version: version.parse().ok()?, seen: seen.parse().ok()? })
    }

    fn prefix(id: u64) -> String {
        format!("time/{id:016x}/")
    }

    fn source(&self) -> String {
        format!("{}{}/{}", Self::prefix(self.id), self.version, self.seen)
    }
}

fn hex(digits: &str) -> Option<u64> {
    u64::from_str_radix(digits, 16).ok()
}

impl Table {
    fn place_entries(&self, prefix: String) -> impl Iterator<Item = (&String, &u64)> {
        let later = self.offsets.get(WRITER).map(|held| held.range(prefix.clone()..));
        later.into_iter().flatten().take_while(move |(source, _)| source.starts_with(&prefix))
    }

    /// The subscribers that have an offset here.
    pub fn places(&self) -> Vec<PlaceKey> {
        let entries = self.place_entries(String::new());
        entries.filter_map(|(source, _)| PlaceKey::parse(source)).collect()
    }

    /// The tables whose records may name this one as an output.
    pub fn followed_tables(&self) -> BTreeSet<TableId> {
        let source = |name: &String| hex(name.strip_prefix(WRITER)?.strip_prefix('/')?);
        let claimed = self.streams.keys().filter_map(source).map(TableId);
        claimed.chain(self.places().into_iter().map(|key| key.table)).collect()
    }

    /// The record that makes a table one of those for good, unless it has been saved.
    pub fn missing_claim(&self, followed: TableId) -> Option<Action> {
        let name = format!("{WRITER}/{followed}");
        (!self.streams.contains_key(&name)).then_some(Action::Claim { name, epoch: 1 })
    }

    /// The subscribers with an offset here that have this one's table and name.
    pub(crate) fn namesakes(&self, key: &PlaceKey) -> impl Iterator<Item = PlaceKey> {
        let entries = self.place_entries(format!("{}/{}/", key.table, key.name));
        entries.filter_map(|(source, _)| PlaceKey::parse(source).filter(|it| it.name == key.name))
    }

    /// How far its offsets say that a subscriber has got.
    pub fn reached(&self, key: &PlaceKey) -> Option<Reached> {
        let dated = self.place_entries(DateKey::prefix(key.id)).filter_map(|(source, time)| {
            let time = Some(Time(time.cast_signed()));
            Some(Reached { version: DateKey::parse(source)?.version, time })
        });
        let offset = self.offsets.get(WRITER)?.get(&key.source());
        dated.chain(offset.map(|&version| Reached { version, time: None })).max()
    }

    /// The moves that remove these subscribers' places.
    pub fn removing_places(&self, keys: impl IntoIterator<Item = PlaceKey>) -> Offsets {
        let mut moves = BTreeMap::new();
        for key in keys {
            let offset = self.offsets.get(WRITER).and_then(|it| it.get_key_value(&key.source()));
            for (source, held) in self.place_entries(DateKey::prefix(key.id)).chain(offset) {
                moves.insert(source.clone(), Move { from: Some(*held), to: None });
            }
        }
        Offsets { writer: WRITER.to_owned(), moves }
    }

    /// The moves that take a place on from here, and remove those that its name had before.
    ///
    /// Only a record that is read after this state shows that none of those is a successor's.
    pub fn moving_place(&self, key: &PlaceKey, Reached { version, time }: Reached) -> Offsets {
        let mut offsets = self.removing_places(self.namesakes(key).chain([key.clone()]));
        let date = DateKey { id: key.id, version, seen: self.mark.version };
        let date = time.map(|time| (date.source(), time.0.cast_unsigned()));
        for (source, to) in date.into_iter().chain([(key.source(), version)]) {
            offsets.moves.entry(source).or_insert(Move { from: None, to: None }).to = Some(to);
        }
        offsets
    }
}

impl State {
    /// False only if no drop after this version has been undone. An undrop brings a definition.
    pub fn may_have_come_back_after(&self, version: Version) -> bool {
        let last = self.table.undone_drops.get_max().unwrap_or(&self.swept.oldest);
        self.table.defined_at > version && *last > version
    }

    /// A subscriber may have paused since it saw that this table holds its place. Meanwhile the place
    /// may have left during a drop, or the name may have passed to another.
    pub(crate) fn check_places(&self, Offsets { writer, moves }: &Offsets) -> Result<(), Refusal> {
        let added = moves.iter().filter(|(_, it)| writer == WRITER && it.from.is_none());
        for (source, _) in added {
            if DateKey::parse(source).is_some_and(|it| self.may_have_come_back_after(it.seen)) {
                return Err(Refusal::Outrun);
            }
            if let Some(key) = PlaceKey::parse(source)
                && self.table.namesakes(&key).any(|it| !moves.contains_key(&it.source()))
            {
                return Err(Refusal::Conflict(self.table.mark.version, Reason::Sequence));
            }
        }
        Ok(())
    }
}
