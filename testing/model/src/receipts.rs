//! A bucket that loses segments, beside paused writers, a bookmark that goes back, and trimming (R19).
//!
//! Any segment may be lost once a receipt covers it, which is the end of the stated window. The shipped
//! [`Trail`] and [`Receipt`] decide where to look and what was found. A look is one step.
//! A floor lies only in a run that has its receipt. In any other, a paused writer can slip past.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_format::{Bookmark, Link, Position, Receipt, Trail};

use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};

#[derive(Clone, Copy)]
pub struct Size {
    /// How many positions each writer claims. One more process only reads.
    pub claims: &'static [u8],
    pub reads: u8,
    pub losses: u8,
    pub trims: bool,
}

pub struct Receipts {
    pub size: Size,
    pub rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Segment {
    link: Link,
    parent: u64,
    checked: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    trail: Trail,
    claims: u8,
    /// A segment that it has put and not yet judged.
    won: Option<Segment>,
    /// The receipts that it owes, oldest first.
    runs: Vec<Receipt>,
    /// Once the reader has found the end: the last position that was acknowledged by then.
    must_see: Option<Position>,
    reads: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    segments: BTreeMap<Position, Segment>,
    receipts: BTreeMap<Position, Receipt>,
    /// The bookmark may be any of these, as puts of it land in any order.
    bookmarks: BTreeSet<Bookmark>,
    floor: Link,
    processes: Vec<Process>,
    /// The first segment ever written at each position, from 1.
    truth: Vec<Link>,
    /// The positions whose window is over.
    covered: BTreeSet<Position>,
    acknowledged: Position,
    losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Get(usize),
    Put(usize),
    Look(usize, Option<Bookmark>),
    WriteReceipt(usize),
    Restart(usize),
    Lose(Position),
    Trim(Position),
}

impl World {
    fn is_true(&self, segment: Bookmark) -> bool {
        segment.position == 0 || self.truth.iter().any(|link| link.at == segment)
    }
}

impl Receipts {
    /// The receipts that a look finds.
    fn look(&self, world: &World, trail: &Trail, remarks: &mut Remarks) -> Vec<Receipt> {
        let (checked, last) = (trail.checked(), trail.last().at.position);
        let mut current =
            world.receipts.get(&checked.run).filter(|_| self.rules.has(Rule::ReadReceiptOfRun));
        if current.is_some_and(|it| it.through().position < checked.at.position)
            && self.rules.has(Rule::ReadOwnReceiptNext)
        {
            current = world.receipts.get(&checked.at.position);
            remarks.reach_if(current.is_some(), "a segment missed the run that it names");
        }
        let is_read = |at: &Position| match *at > last {
            true => self.rules.has(Rule::ReadNextReceipt),
            false => *at == last || self.rules.has(Rule::ReadUncheckedReceipts),
        };
        let later = trail.later_runs().filter(is_read).filter_map(|at| world.receipts.get(&at));
        later.chain(current).copied().collect()
    }

    fn leads_through(&self, world: &World, trail: &Trail, told: Bookmark) -> bool {
        let (last, mut at) = (trail.last().at, trail.last().at);
        while at.position < told.position {
            let Some(next) =
                world.segments.get(&(at.position + 1)).filter(|it| it.parent == at.segment)
            else {
                return false;
            };
            at = next.link.at;
            if at.position == told.position {
                return at == told;
            }
            if next.checked > last.position || self.rules.lacks(Rule::ReadOnUntilChecked) {
                break;
            }
        }
        !trail.contradicts(told)
    }

    /// The trail of a process that has looked, unless it refuses the log, and whether it found that
    /// trail to end under the floor.
    fn judge(
        &self,
        world: &World,
        at: usize,
        bookmark: Option<Bookmark>,
        remarks: &mut Remarks,
    ) -> Option<(Trail, bool)> {
        let process = &world.processes[at];
        let mut trail = process.trail.clone();
        let receipts = self.look(world, &trail, remarks);
        if let Some(won) = process.won {
            trail.push(won.link, won.checked);
        }
        let mut has_seen_floor = false;
        let is_sound = receipts.iter().flat_map(Receipt::names).chain(bookmark).all(|told| {
            let is_trimmed = told.min(trail.last().at).position <= world.floor.at.position
                && world.floor.at.position > 0;
            let leads = self.leads_through(world, &trail, told);
            has_seen_floor |= !leads && trail.last().at.position <= world.floor.at.position;
            remarks.reach_if(!leads && is_trimmed, "a floor explains a receipt");
            leads || is_trimmed && self.rules.has(Rule::FloorExplainsReceipts)
        });
        // A log that has lost nothing must not be refused.
        remarks.require(Promise::Progress, is_sound || world.losses > 0);
        remarks.reach_if(!is_sound && process.won.is_some(), "a claim of a lost place is refused");
        remarks.reach_if(
            !is_sound && !world.is_true(process.trail.last().at),
            "a refused segment is not taken",
        );
        (is_sound || process.won.is_some() && self.rules.lacks(Rule::JudgeClaims))
            .then_some((trail, has_seen_floor))
    }

    fn conclude(
        &self,
        world: &mut World,
        at: usize,
        bookmark: Option<Bookmark>,
        remarks: &mut Remarks,
    ) {
        let judged = self.judge(world, at, bookmark, remarks);
        let process = &mut world.processes[at];
        let (won, must_see) = (process.won.take(), process.must_see.take());
        process.reads += u8::from(must_see.is_some());
        let Some((mut trail, has_seen_floor)) = judged else { return };
        let last = trail.last().at;
        trail.check(last);
        process.trail = if has_seen_floor { Trail::new(Vec::new(), world.floor) } else { trail };
        if let Some(Segment { link, parent, .. }) = won {
            let open = process.runs.last_mut();
            match open.filter(|it| it.from() == link.run && it.through().segment == parent) {
                Some(open) => open.extend(last, None),
                None => process.runs.push(Receipt::new(last, None)),
            }
        }
        // The floor read of R1.
        if world.floor.at.position == 0 || last.position > world.floor.at.position {
            remarks.require(
                if won.is_some() { Promise::Saved } else { Promise::Exact },
                world.is_true(last),
            );
            remarks
                .require(Promise::Fresh, must_see.is_none_or(|position| position <= last.position));
            world.acknowledged = world.acknowledged.max(last.position);
        }
    }

    fn put(&self, world: &mut World, at: usize) {
        let process = &mut world.processes[at];
        let (tip, position) = (process.trail.last().at, process.trail.last().at.position + 1);
        let run =
            process.runs.last().filter(|it| it.through() == tip).map_or(position, Receipt::from);
        process.claims += 1;
        let id = (at as u64 + 1) * 10 + u64::from(process.claims);
        let checked =
            if self.rules.has(Rule::SayWhatWasChecked) { process.trail.checked().at } else { tip };
        let link = Link { at: Bookmark { position, segment: id }, run };
        let segment = Segment { link, parent: tip.segment, checked: checked.position };
        process.won = Some(segment);
        world.segments.insert(position, segment);
        if position > world.truth.len() as u64 && world.is_true(tip) {
            world.truth.push(link);
        }
    }
}

impl Protocol for Receipts {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World {
            processes: vec![Process::default(); self.size.claims.len() + 1],
            ..World::default()
        }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        for (at, process) in
            world.processes.iter().enumerate().filter(|(_, it)| it.reads < self.size.reads)
        {
            steps.extend((!process.runs.is_empty()).then_some(Step::WriteReceipt(at)));
            if process.won.is_some() || process.must_see.is_some() {
                let bookmarks = world.bookmarks.iter().copied().map(Some).chain([None]);
                steps.extend(bookmarks.map(|bookmark| Step::Look(at, bookmark)));
                continue;
            }
            let (next, claims) = (process.trail.last().at.position + 1, self.size.claims.get(at));
            if claims.is_some_and(|most| process.claims == *most) {
                continue;
            }
            let is_free = claims.is_some() && !world.segments.contains_key(&next);
            steps.push(if is_free { Step::Put(at) } else { Step::Get(at) });
            steps.extend((next <= world.floor.at.position + 1).then_some(Step::Restart(at)));
        }
        let is_there =
            |at: &Position| world.segments.get(at).is_some_and(|it| world.is_true(it.link.at));
        if world.losses < self.size.losses {
            steps.extend(world.covered.iter().copied().filter(is_there).map(Step::Lose));
        }
        if self.size.trims && world.floor.at.position == 0 && world.losses == 0 {
            steps.extend(world.covered.range(..world.acknowledged).copied().map(Step::Trim));
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Get(at) => {
                let process = &mut world.processes[at];
                let tip = process.trail.last().at;
                match world.segments.get(&(tip.position + 1)) {
                    Some(next) if next.parent == tip.segment => {
                        process.trail.push(next.link, next.checked)
                    }
                    Some(_) => {}
                    None => process.must_see = Some(world.acknowledged),
                }
            }
            Step::Put(at) => self.put(world, at),
            Step::Look(at, bookmark) => self.conclude(world, at, bookmark, remarks),
            Step::WriteReceipt(at) => {
                let receipt = world.processes[at].runs.remove(0);
                if *world.receipts.entry(receipt.from()).or_insert(receipt) == receipt
                    && world.is_true(receipt.through())
                {
                    world.covered.extend(receipt.from()..=receipt.through().position);
                }
                world.bookmarks.insert(receipt.through());
            }
            Step::Restart(at) => world.processes[at].trail = Trail::new(Vec::new(), world.floor),
            Step::Lose(position) => {
                world.segments.remove(&position);
                world.losses += 1;
            }
            Step::Trim(position) => {
                world.floor = world.truth[position as usize - 1];
                world.segments.retain(|at, _| *at > position);
                let kept = if self.rules.has(Rule::KeepReceiptOfFloor) {
                    world.floor.run
                } else {
                    position + 1
                };
                world.receipts.retain(|from, _| *from >= kept);
            }
        }
    }
}
