//! The requests that a log has accepted, and that cannot have their versions yet (R6).
//!
//! Thousands of appends may wait behind one transaction, and each new write asks what lies ahead of
//! it. So the entries are indexed by [`Topic`], and no question of a write's walks through them all.
//! Only the entries are stored.

use std::collections::BTreeSet;
use std::ops::Index;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Action, Change, FileName, Part, Position, RequestId, Ruling, Time, TxnId, Undecided, Verdict,
};

/// A change with more new files than this is not indexed by their names, but compared with every write.
const MOST_NAMES: usize = 16;

/// An accepted request that cannot have its version yet (R6).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The request.
    pub id: RequestId,
    /// What it does.
    pub action: Action,
    /// The time of its record, or else of its segment.
    pub time: Time,
    /// Present when it belongs to a transaction.
    pub part: Option<Part>,
    /// That transaction's verdict, once noted.
    pub verdict: Option<Verdict>,
    /// For a floating part, the earliest place that it can have. For what came behind one, the position
    /// of its own segment. Otherwise 0 (R26).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub place: Position,
    /// For a floating part: a position at which the lake log was found to have no verdict on it, or 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub looked_to: Position,
}

fn is_zero(position: &Position) -> bool {
    *position == 0
}

impl Entry {
    /// One with no verdict, which is in no queue yet.
    pub fn new(id: RequestId, action: Action, time: Time, part: Option<Part>) -> Self {
        Self { id, action, time, part, verdict: None, place: 0, looked_to: 0 }
    }

    /// Its transaction, if it has one.
    pub fn txn(&self) -> Option<TxnId> {
        self.part.as_ref().map(|part| TxnId { request: self.id, attempt: part.attempt })
    }

    /// Present if it is a part with no verdict.
    pub fn undecided(&self) -> Option<Undecided> {
        let since = self.part.as_ref().filter(|_| self.verdict.is_none())?.since;
        Some(Undecided { txn: self.txn()?, since })
    }

    /// The topics that can change while it is queued.
    fn standing(&self) -> [Option<Topic>; 5] {
        let is_adrift = self.floats() && self.verdict.is_none();
        let moored = match self.verdict.as_ref().map(|it| &it.ruling) {
            Some(Ruling::Commit { time, .. }) if self.floats() => Some(Topic::Moored(*time)),
            _ => None,
        };
        [
            self.undecided().map(|_| Topic::Undecided),
            self.is_open().then_some(Topic::Open),
            is_adrift.then_some(Topic::EarliestPlace(self.place)),
            is_adrift.then(|| Topic::UndecidedTo(self.undecided_to())),
            moored,
        ]
    }

    fn topics(&self) -> impl Iterator<Item = Topic> {
        let change = if let Action::Change(change) = &self.action { Some(change) } else { None };
        let always = [Topic::Request(self.id.client.0), Topic::Dated(self.time)];
        let sometimes = [
            self.is_barrier().then_some(Topic::Barrier),
            (self.place > 0 && self.part.is_none()).then_some(Topic::BehindFloating),
            matches!(self.action, Action::Nothing).then_some(Topic::ChangesNothing),
            change.filter(|it| it.redefines() || it.stops_or_resumes()).map(|_| Topic::Redefines),
        ];
        let own = change.into_iter().flat_map(|change| Topic::that_repeat(change));
        always.into_iter().chain(sometimes.into_iter().chain(self.standing()).flatten()).chain(own)
    }
}

/// What entries are looked up by. Numbers may collide, so an entry that is found is only a suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Undecided,
    Open,
    /// No floating part passes it.
    Barrier,
    /// It is no part, and came behind a floating one.
    BehindFloating,
    /// An undecided floating part, by its [`Entry::place`].
    EarliestPlace(Position),
    /// The same, by [`Entry::undecided_to`].
    UndecidedTo(Position),
    /// A floating part that commits, by its verdict's time.
    Moored(Time),
    /// A part that only reads its table, or renames it.
    ChangesNothing,
    /// A change that every later write waits for.
    Redefines,
    /// By its client.
    Request(u64),
    /// By the name under which it saves a batch or offsets.
    Writer(u64),
    MoreOffsets,
    File(FileName),
    ManyFiles,
    /// The last kind, so that the index ends with the latest entry.
    Dated(Time),
}

impl Topic {
    pub(crate) fn writer(name: &str) -> Self {
        Self::Writer(xxh3_64(name.as_bytes()))
    }

    /// Two changes share one of these if one may repeat the other, unless either has many files.
    fn that_repeat(change: &Change) -> impl Iterator<Item = Self> {
        let offsets = change.offsets.as_ref();
        let has_many = has_many_files(change);
        let singles = [
            change.token.as_ref().map(|token| Self::writer(&token.name)),
            offsets.map(|offsets| Self::writer(&offsets.writer)),
            offsets.filter(|offsets| offsets.growth() > 0).map(|_| Self::MoreOffsets),
            has_many.then_some(Self::ManyFiles),
        ];
        // A name and its twin are one topic.
        let file = |it: FileName| Self::File(FileName { origin: it.origin.min(!it.origin), ..it });
        let names = (!has_many).then(|| change.new_names()).into_iter().flatten();
        singles.into_iter().flatten().chain(names.map(file))
    }
}

fn has_many_files(change: &Change) -> bool {
    change.add.len() + change.spent.len() > MOST_NAMES
}

/// Where an entry stands. It keeps that until it leaves, whatever goes ahead of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    /// The number of the entry that it was put just ahead of, or else its own.
    ahead_of: u64,
    /// Its own number, or else the highest, so that it follows those that were put ahead of it.
    turn: u64,
}

impl Slot {
    const FIRST: Self = Self { ahead_of: 0, turn: 0 };
    pub(crate) const LAST: Self = Self { ahead_of: u64::MAX, turn: u64::MAX };
}

/// The first part that is undecided or open, and all that comes after it. A clone shares nearly all.
#[derive(Clone, Debug, Default)]
pub struct Queue {
    entries: OrdMap<Slot, Arc<Entry>>,
    index: OrdSet<(Topic, Slot)>,
    last_number: u64,
    floating: usize,
}

impl Queue {
    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Every entry, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.values().map(Arc::as_ref)
    }

    /// The entry that all others wait for.
    pub fn front(&self) -> Option<&Entry> {
        self.first().map(|(_, entry)| entry)
    }

    /// The parts with no verdict, in order.
    pub fn undecided(&self) -> impl Iterator<Item = &Entry> {
        self.about(Topic::Undecided).map(|(_, entry)| entry)
    }

    /// How many of its entries are floating parts.
    pub fn floating(&self) -> usize {
        self.floating
    }

    /// The floating parts that commit, in the order of their verdicts.
    pub(crate) fn moored(&self) -> impl DoubleEndedIterator<Item = (Slot, &Entry)> {
        self.between(Topic::Moored(Time::MIN), Topic::Moored(Time::MAX))
    }

    /// The earliest place that any undecided floating part can have.
    pub(crate) fn lowest_place(&self) -> Option<Position> {
        let mut parts = self.between(Topic::EarliestPlace(0), Topic::EarliestPlace(Position::MAX));
        parts.next().map(|(_, entry)| entry.place)
    }

    /// The undecided floating parts that may have a verdict at this lake position, or an earlier one.
    pub(crate) fn undecided_before(&self, at: Position) -> impl Iterator<Item = (Slot, &Entry)> {
        self.between(Topic::UndecidedTo(0), Topic::UndecidedTo(at))
    }

    fn between(&self, from: Topic, to: Topic) -> impl DoubleEndedIterator<Item = (Slot, &Entry)> {
        let found = self.index.range((from, Slot::FIRST)..(to, Slot::FIRST));
        found.map(|(_, slot)| (*slot, &self[*slot]))
    }

    /// The undecided part that this verdict tells something new.
    pub(crate) fn learning_from(&self, verdict: &Verdict) -> Option<Slot> {
        let mut attempts = self.attempts_of(verdict.txn.request);
        attempts.find(|(_, it)| it.learns_from(verdict)).map(|(slot, _)| slot)
    }

    /// Whether it has any attempt of this request.
    pub fn has(&self, id: RequestId) -> bool {
        self.attempts_of(id).next().is_some()
    }

    pub(crate) fn attempts_of(&self, id: RequestId) -> impl Iterator<Item = (Slot, &Entry)> {
        self.about(Topic::Request(id.client.0)).filter(move |(_, entry)| entry.id == id)
    }

    /// The entries on a topic, in order.
    pub(crate) fn about(&self, topic: Topic) -> impl DoubleEndedIterator<Item = (Slot, &Entry)> {
        self.about_before(topic, Slot::LAST)
    }

    pub(crate) fn about_before(
        &self,
        topic: Topic,
        end: Slot,
    ) -> impl DoubleEndedIterator<Item = (Slot, &Entry)> {
        let found = self.index.range((topic, Slot::FIRST)..(topic, end));
        found.map(|(_, slot)| (*slot, &self[*slot]))
    }

    /// In order, the entries that may hold up a write which has read nothing: those that redefine
    /// the table, and those that its change may repeat. None if any may.
    pub(crate) fn suspects(&self, mine: Option<&Change>) -> Option<impl Iterator<Item = &Entry>> {
        mine.is_none_or(|mine| !has_many_files(mine)).then_some(())?;
        let topics = mine.into_iter().flat_map(Topic::that_repeat);
        let topics = topics.chain([Topic::Redefines, Topic::ManyFiles]);
        let slots = BTreeSet::from_iter(topics.flat_map(|it| self.about(it)).map(|(slot, _)| slot));
        Some(slots.into_iter().map(|slot| &self[slot]))
    }

    /// How many entries lie between these two, or ahead of `end` if there is no `start`.
    pub(crate) fn count_between(&self, start: Option<Slot>, end: Slot) -> usize {
        let from_start = self.entries.range(start.unwrap_or(Slot::FIRST)..end).count();
        from_start - usize::from(start.is_some())
    }

    /// The earliest time of any entry.
    pub(crate) fn earliest(&self) -> Option<Time> {
        self.dated().next().map(|(time, _)| time)
    }

    /// The latest time of any entry up to this one, or `floor` if that is later.
    pub(crate) fn latest_through(&self, end: Slot, floor: Time) -> Time {
        let mut later = self.dated().rev().take_while(|(time, _)| *time > floor);
        later.find(|(_, slot)| *slot <= end).map_or(floor, |(time, _)| time)
    }

    fn dated(&self) -> impl DoubleEndedIterator<Item = (Time, Slot)> {
        let all = self.index.range((Topic::Dated(Time::MIN), Slot::FIRST)..);
        all.filter_map(|(topic, slot)| match topic {
            Topic::Dated(time) => Some((*time, *slot)),
            _ => None,
        })
    }

    /// Adds an entry just ahead of one that was itself added at the end, or else at the end.
    pub(crate) fn insert(&mut self, entry: Entry, ahead_of: Option<Slot>) {
        self.last_number += 1;
        let slot = match ahead_of {
            Some(next) => Slot { ahead_of: next.ahead_of, turn: self.last_number },
            None => Slot { ahead_of: self.last_number, turn: u64::MAX },
        };
        self.put(slot, entry);
    }

    pub(crate) fn first(&self) -> Option<(Slot, &Entry)> {
        self.entries.get_min().map(|(slot, entry)| (*slot, &**entry))
    }

    /// Changes what is known of a part's verdict or place, and nothing else.
    pub(crate) fn update(&mut self, slot: Slot, edit: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&slot).map(Arc::make_mut) else { return };
        let before = entry.standing();
        edit(entry);
        for (old, new) in before.into_iter().zip(entry.standing()).filter(|(old, new)| old != new) {
            old.and_then(|topic| self.index.remove(&(topic, slot)));
            self.index.extend(new.map(|topic| (topic, slot)));
        }
    }

    fn put(&mut self, slot: Slot, entry: Entry) {
        self.index.extend(entry.topics().map(|topic| (topic, slot)));
        self.floating += usize::from(entry.floats());
        self.entries.insert(slot, Arc::new(entry));
    }

    pub(crate) fn take(&mut self, slot: Slot) -> Option<Entry> {
        let entry = self.entries.remove(&slot)?;
        self.floating -= usize::from(entry.floats());
        for topic in entry.topics() {
            self.index.remove(&(topic, slot));
        }
        Some(Arc::unwrap_or_clone(entry))
    }
}

impl Index<Slot> for Queue {
    type Output = Entry;

    fn index(&self, slot: Slot) -> &Entry {
        &self.entries[&slot]
    }
}

impl FromIterator<Entry> for Queue {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut queue = Self::default();
        entries.into_iter().for_each(|entry| queue.insert(entry, None));
        queue
    }
}

impl Serialize for Queue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.entries.values())
    }
}

impl<'de> Deserialize<'de> for Queue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Entry>::deserialize(deserializer).map(Self::from_iter)
    }
}
