//! Joining a log up again over lost segments, so that the commits which followed them are kept.
//!
//! Each empty position gets a *filler*. In the lake log it has what tables and later checkpoints know.
//! In a table's it is empty, and later commits get other versions and row ids, so none may name any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_bucket::Claim;
use ledgerline_bucket::Hedging::Normal;
use ledgerline_cleanup::steps::{Listing, segment_at};
use ledgerline_format::{
    Action, Checkpoint, Error, Hint, LogId, Position, Record, Result, Ruling, Segment, State, Time,
    Verdict, codec, layout,
};
use ledgerline_log::{Head, Log, Logs};
use ledgerline_manifest::Shape;

use super::losses::is_append;
use super::{Repair, another_writer, each};

/// The bits of a segment's id that a repair changes. The others show the chain if it stops halfway.
const TAG_BITS: u64 = u32::MAX as u64;

fn tagged(id: u64, tag: u64) -> u64 {
    id & !TAG_BITS | tag & TAG_BITS
}

fn retag(segment: &mut Segment, tag: u64) {
    for id in [&mut segment.id, &mut segment.parent] {
        *id = tagged(*id, tag);
    }
}

/// A log that has segments after an empty position.
pub struct Gap {
    pub log: Arc<Log>,
    /// The state before the first empty position.
    pub before: State,
    /// All positions from that one to the last segment.
    pub rest: BTreeMap<Position, Option<Segment>>,
}

pub async fn find_gap(logs: &Logs, id: LogId) -> Result<Option<Gap>> {
    let log = Logs::new(logs.objects().clone(), Shape::USUAL).log(id);
    let (mut listing, mut listed) = (Listing::all(id, "log/"), BTreeSet::new());
    while let Some(page) = listing.next(logs.objects()).await? {
        listed.extend(page.iter().filter_map(|it| segment_at(id, &it.key)));
    }
    let floors = log.floors(log.known_floors(), Normal).await?;
    let lowest = floors.checkpoint().map_or(0, |it| it.position);
    let Some(&last) = listed.last().filter(|last| !floors.cover(**last)) else { return Ok(None) };
    if (lowest + 1..last).all(|at| listed.contains(&at)) {
        return Ok(None);
    }
    let mut head = Head::default();
    if let Some(floor) = floors.checkpoint() {
        let Some(root) = log.root(floor).await? else { return Ok(None) };
        head.state = root.state;
    }
    let mut rest = BTreeMap::new();
    for at in lowest + 1.. {
        match log.segment(at, Normal).await? {
            Some(segment) if rest.is_empty() && !head.state.precedes(&segment) => return Ok(None),
            Some(segment) if rest.is_empty() => head.apply(&segment),
            None if at >= last => break,
            found => drop(rest.insert(at, found)),
        }
    }
    let is_gap = rest.values().next_back().is_some_and(Option::is_some)
        && !log.floors(floors, Normal).await?.cover(head.state.position + 1);
    Ok(is_gap.then_some(Gap { log, before: head.state, rest }))
}

impl Gap {
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.rest.values().flatten().flat_map(|segment| &segment.records)
    }

    pub fn actions(&self) -> impl Iterator<Item = &Action> {
        self.records().filter_map(|record| match record {
            Record::Accepted { action, .. } => Some(action),
            _ => None,
        })
    }

    pub fn has_lost(&self, position: Position) -> bool {
        self.rest.get(&position).is_some_and(Option::is_none)
    }

    fn as_later_checkpoint(&self, record: &Record) -> Option<Checkpoint> {
        let Record::Accepted { action: Action::Checkpoint(it), .. } = record else { return None };
        (it.position > self.before.position).then_some(*it)
    }

    /// The checkpoints that cover a lost segment, as far as the later ones name them. Oldest first.
    pub fn later_checkpoints(&self) -> Vec<Checkpoint> {
        let named = self.rest.values().flatten().filter_map(|segment| segment.checkpoint);
        let named = named.filter(|it| it.position > self.before.position);
        let all = named.chain(self.records().filter_map(|it| self.as_later_checkpoint(it)));
        BTreeMap::from_iter(all.map(|it| (it.number, it))).into_values().collect()
    }

    /// Whether a table's record means the same without the lost ones.
    fn stands_alone(&self, action: &Action) -> bool {
        let revision = self.before.definitions().map(|it| it.revision).max();
        match action {
            Action::Change(change) => {
                is_append(change) && change.add.iter().all(|file| Some(file.revision) <= revision)
            }
            Action::Nothing | Action::Checkpoint(_) | Action::Claim { .. } | Action::Bar(_) => true,
            _ => false,
        }
    }

    /// Whether anybody's progress is kept in the table. A lost commit may have moved it, and a
    /// subscriber's place goes by the old numbers.
    fn holds_places(&self) -> bool {
        let table = &self.before.table;
        !table.offsets.is_empty() || !table.subscribers.is_empty()
    }

    pub fn refusal(&self) -> Error {
        let problem = "it is lost, and later segments or other tables depend on it: put it back";
        Error::corrupt(&layout::segment(self.log.id(), self.before.position + 1), problem)
    }

    /// Segments with no records for the empty positions, with the ids by which those are known.
    async fn fillers(&self, random: impl Fn() -> u64) -> Result<Vec<Segment>> {
        let (mut fillers, mut named) = (Vec::new(), BTreeMap::new());
        named.extend(self.log.bookmark().await?.map(|it| (it.position, it.segment)));
        let (mut last, mut time) = (self.before.link(), self.before.time);
        for (&position, found) in &self.rest {
            if let Some(segment) = found {
                if (segment.parent ^ last.at.segment) & !TAG_BITS != 0 {
                    return Err(self.refusal());
                }
                (last, time) = (segment.link(), segment.time);
                continue;
            }
            for receipt in [self.log.receipt_for(last).await?, self.log.receipt(position).await?] {
                let names = receipt.into_iter().flat_map(|it| it.names());
                named.extend(names.map(|it| (it.position, it.segment)));
            }
            let next = self.rest.get(&(position + 1)).and_then(|it| Some(it.as_ref()?.parent));
            let id = next.or(named.get(&position).copied()).unwrap_or_else(&random);
            let (parent, by) = (last.at.segment, random());
            let checkpoint = self.before.checkpoints.newest();
            let filler =
                Segment { position, id, parent, time, by, checkpoint, ..Segment::default() };
            last = filler.link();
            fillers.push(filler);
        }
        Ok(fillers)
    }
}

impl Repair {
    pub(super) async fn bridge(&mut self, gap: Gap) -> Result<()> {
        let (id, objects) = (gap.log.id(), &self.logs.objects().clone());
        gap.before.check_writable()?;
        objects.prepare_to_write().await?;
        let mut fillers = gap.fillers(|| objects.env().random()).await?;
        let (label, losses) = match id {
            LogId::Lake => {
                self.recover_verdicts(&gap, &mut fillers).await?;
                self.recover_catalog(&gap, &mut fillers).await?;
                ("the lake".to_owned(), self.losses_of_lake(&gap, &fillers))
            }
            LogId::Table(table) => {
                if gap.holds_places() || !gap.actions().all(|action| gap.stands_alone(action)) {
                    return Err(gap.refusal());
                }
                self.renumbered.insert(table, gap.refusal());
                let name =
                    gap.before.table.name.as_deref().map_or(table.to_string(), str::to_owned);
                (format!("table {name:?}"), self.losses_of_table(table, &gap).await?)
            }
        };
        let lost = Vec::from_iter(fillers.iter().map(|it| it.position));
        if !losses.is_empty() {
            let what = format!(
                "if {label} goes on without its segments {lost:?}, {}",
                losses.join(", and ")
            );
            self.gives_up(&format!("{}@{}", layout::home(id), lost[0]), &what);
            // Only the rehearsal goes on, to find what else must be named.
            if !self.is_rehearsal && !self.torn.is_empty() {
                return Err(another_writer());
            }
        }
        let tag = objects.env().random();
        self.empty_inbox(&gap.log, &gap.before).await?;
        self.rewrite_rest(&gap, tag).await?;
        fillers.iter_mut().for_each(|filler| retag(filler, tag));
        fillers[0].parent = gap.before.segment;
        if let (LogId::Lake, Some(checkpoint)) =
            (id, gap.records().filter_map(|it| gap.as_later_checkpoint(it)).last())
        {
            // That checkpoint has all that the lost segments did. The old hint's summary had the old ids.
            let hint = Hint { checkpoint, floors: gap.log.known_floors().count, pace: 0 };
            objects
                .put(&layout::hint(id), codec::encode_padded(&hint, Hint::BYTES), Normal)
                .await?;
        }
        // The gap is found again until the first is there. A folder would not let the others be claimed.
        for filler in fillers.iter().rev() {
            objects
                .put(&layout::segment(id, filler.position), codec::encode(filler), Normal)
                .await?;
        }
        let mut done = format!(
            "the log of {label} goes on without its lost segments {lost:?}, and keeps the later ones"
        );
        if id != LogId::Lake {
            let version = gap.before.table.mark.version;
            done = format!("{done}: its versions after {version} are numbered anew");
        }
        self.did(done);
        self.shortened.insert(id);
        self.gap = Some(layout::segment(id, lost[0]));
        Ok(())
    }

    async fn recover_verdicts(&self, gap: &Gap, fillers: &mut [Segment]) -> Result<()> {
        let mut verdicts = Vec::new();
        for (&table, _) in self.witnesses() {
            verdicts.extend(self.commit_notes(table, |it| gap.has_lost(it.position)).await?);
        }
        for at in Vec::from_iter(gap.records().filter_map(|it| gap.as_later_checkpoint(it))) {
            let root = gap.log.root(at).await?.ok_or_else(|| gap.refusal())?;
            verdicts.extend(root.state.catalog.verdicts().cloned());
        }
        verdicts.sort_by_key(|Verdict { ruling, txn, .. }| match ruling {
            Ruling::Commit { time, .. } => (*time, *txn),
            _ => (Time::MIN, *txn),
        });
        verdicts.dedup();
        for filler in fillers {
            let own = verdicts.iter().filter(|it| it.position == filler.position);
            filler.records = own.map(|it| Record::Verdict(it.clone(), Arc::default())).collect();
        }
        Ok(())
    }

    /// The lake log keeps its later checkpoints, which have the pins and namespaces of the lost segments.
    async fn retag_roots(&self, gap: &Gap, tag: u64) -> Result<()> {
        let mut left = gap.later_checkpoints();
        while let Some(checkpoint) = left.pop() {
            let mut root = gap.log.root(checkpoint).await?.ok_or_else(|| gap.refusal())?;
            // The record of its parent may be lost.
            let parent = root.state.checkpoints.newest();
            left.extend(
                parent.filter(|it| it.position > gap.before.position && !left.contains(it)),
            );
            root.state.segment = tagged(root.state.segment, tag);
            let key = gap.log.root_key(checkpoint);
            self.logs.objects().put(&key, codec::encode(&root), Normal).await?;
        }
        Ok(())
    }

    /// Gives the later segments new ids, and takes out a table's checkpoints that hold lost commits.
    ///
    /// A backup or a running process may still have what was lost. With the new ids, and one more
    /// segment in the place of that process's next claim, neither can follow on.
    async fn rewrite_rest(&self, gap: &Gap, tag: u64) -> Result<()> {
        let (id, objects) = (gap.log.id(), self.logs.objects());
        let mut rest = Vec::from_iter(gap.rest.values().flatten().cloned());
        rest.iter_mut().for_each(|segment| retag(segment, tag));
        let mut outdated = vec![layout::hint(id), layout::second_hint(id)];
        let mut newest = gap.before.checkpoints.newest();
        if let LogId::Table(table) = id {
            outdated.push(layout::index_root(table));
            for segment in &mut rest {
                segment.records.retain(|record| gap.as_later_checkpoint(record).is_none());
                newest =
                    segment.checkpoint.filter(|it| it.position <= gap.before.position).or(newest);
                segment.checkpoint = newest;
            }
        }
        let last = rest.last().ok_or_else(|| gap.refusal())?;
        let next = Segment {
            position: last.position + 1,
            id: objects.env().random(),
            parent: last.id,
            time: last.time,
            by: objects.env().random(),
            checkpoint: last.checkpoint,
            floors: last.floors,
            ..Segment::default()
        };
        // What names a later position tells of lost last segments, which are the next step's business.
        if gap.log.bookmark().await?.is_none_or(|it| it.position <= last.position) {
            gap.log.put_bookmark(last.link().at).await?;
        }
        let runs = gap.rest.keys().copied().chain([gap.before.link().run, gap.before.position]);
        let receipts = each(runs.map(|from| gap.log.receipt(from))).await?.into_iter().flatten();
        let receipts = receipts.filter(|it| gap.rest.contains_key(&it.through().position));
        outdated.extend(receipts.map(|it| layout::receipt(id, it.from())));
        objects.delete(&outdated).await?;
        if id == LogId::Lake {
            self.retag_roots(gap, tag).await?;
        }

        for mut segment in rest {
            for record in &mut segment.records {
                if let Record::Accepted { action: Action::Change(change), .. } = record
                    && let LogId::Table(table) = id
                {
                    self.copy_out(table, Arc::make_mut(change)).await?;
                }
            }
            let key = layout::segment(id, segment.position);
            objects.put(&key, codec::encode(&segment), Normal).await?;
        }
        let key = layout::segment(id, next.position);
        match objects.claim(&key, codec::encode(&next), Normal).await? {
            Claim::Won => Ok(()),
            Claim::Lost(_) => Err(another_writer()),
        }
    }
}
