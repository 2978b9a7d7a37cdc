//! Races the shipped [`Machine`] against itself, with no tactics and no runtime.
//!
//! Each step is drawn at random, so that any I/O may take effect, and be reported, after any delay.

#![allow(clippy::unwrap_used, clippy::panic, missing_docs)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_commit::machine::{Action, Event, Machine, Plan, Start};
use ledgerline_format::{
    self as format, Answer, Checkpoint, ClientId, Features, FileName, Floor, Mark, Position,
    Record, Request, RequestId, Ruling, Segment, Time, TxnId, Verdict, Write,
};
use ledgerline_log::{Floors, Head};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MACHINES: usize = 2;
const REQUESTS: u64 = 12;

/// Something that has yet to happen.
enum Pending {
    Action(usize, Action),
    Report(usize, Event),
    /// A put that was reported as failed.
    LatePut(Segment),
    Delete(Position),
}

#[derive(Default)]
struct World {
    machines: Vec<Machine>,
    pending: Vec<Pending>,
    bucket: BTreeMap<Position, Segment>,
    floors: Floors,
    /// The first segment ever written at each position.
    truth: Vec<Segment>,
    /// The client of each request that was submitted, by its number.
    clients: Vec<u64>,
    met: BTreeSet<&'static str>,
}

impl World {
    fn step(&mut self, dice: &mut StdRng) {
        let at = dice.random_range(0..MACHINES);
        match dice.random_range(0..20) {
            0 | 1 => {
                let (number, client) = (self.clients.len() as u64, dice.random_range(0..REQUESTS));
                self.clients.push(client);
                self.tell(at, Event::Submitted(number, Arc::new(request(client))));
            }
            2 => self.tell(at, Event::Read),
            3..=6 => {
                let requests = (0..self.clients.len() as u64).collect();
                let (id, even_if_empty) = (dice.random(), dice.random());
                let plan = Plan { id, requests, holds: true, even_if_empty, ..Plan::default() };
                self.tell(at, Event::Claim(plan));
            }
            7 => self.trim(),
            _ if self.pending.is_empty() => {}
            _ => {
                // Mostly the newest, so that the older ones can grow very late.
                let newest = self.pending.len() - 1;
                let index =
                    if dice.random_bool(0.7) { newest } else { dice.random_range(0..=newest) };
                let pending = self.pending.remove(index);
                self.happen(pending, dice.random_bool(0.15));
            }
        }
    }

    fn tell(&mut self, at: usize, event: Event) {
        self.machines[at].handle(event);
        while let Some(action) = self.machines[at].poll() {
            match action {
                Action::Answer(number, answer) => {
                    assert!(matches!(answer, Answer::Saved(_)), "{answer:?}");
                    assert_eq!(self.records_of(self.clients[number as usize]), 1, "it was lost");
                    self.met.insert("an answer");
                }
                Action::Publish(head) => {
                    let truth = self.truth[..head.state.position as usize].last();
                    assert_eq!(truth.map_or(0, |it| it.id), head.state.segment, "a false head");
                }
                Action::Trimmed(stray) => self.pending.extend(stray.map(Pending::Delete)),
                action => self.pending.push(Pending::Action(at, action)),
            }
        }
    }

    fn happen(&mut self, pending: Pending, fails: bool) {
        let (at, event) = match pending {
            Pending::Report(at, event) => return self.tell(at, event),
            Pending::Delete(position) => return drop(self.bucket.remove(&position)),
            Pending::LatePut(segment) => {
                if self.put(segment).is_none() {
                    self.met.insert("a put lands after it has failed");
                }
                return;
            }
            Pending::Action(at, Action::Put(segment, _)) if fails => {
                self.pending.push(Pending::LatePut(segment));
                (at, Event::PutFailed)
            }
            Pending::Action(at, Action::Put(segment, _)) => {
                (at, self.put(segment).map_or(Event::Won, |winner| Event::Lost(Some(winner))))
            }
            Pending::Action(at, Action::Read(start)) => {
                (at, Event::WasRead((!fails).then(|| Box::new(self.read(start)))))
            }
            Pending::Action(at, Action::ReadFloors(segment, _)) => {
                (at, Event::FloorsRead(segment, (!fails).then_some(self.floors)))
            }
            Pending::Action(_, action) => panic!("{action:?}"),
        };
        self.pending.push(Pending::Report(at, event));
    }

    /// Returns the segment that was there, if any.
    fn put(&mut self, segment: Segment) -> Option<Segment> {
        if let Some(winner) = self.bucket.get(&segment.position) {
            return Some(winner.clone());
        }
        if segment.position as usize <= self.truth.len() {
            self.met.insert("a trimmed position is written again");
        } else {
            assert_eq!(segment.parent, self.truth.last().map_or(0, |last| last.id), "a fork");
            self.truth.push(segment.clone());
            assert!((0..REQUESTS).all(|client| self.records_of(client) <= 1), "it was doubled");
        }
        self.bucket.insert(segment.position, segment);
        None
    }

    fn read(&self, start: Start) -> Head {
        let mut head = match start {
            Start::After(head) => *head,
            Start::Above(_) => self.head_at_floor(),
        };
        while let Some(next) = self.bucket.get(&(head.state.position + 1)) {
            match head.state.precedes(next) {
                true => head.apply(next),
                false => head = self.head_at_floor(),
            }
        }
        head
    }

    fn head_at_floor(&self) -> Head {
        let mut head = Head::default();
        let floor = self.floors.checkpoint().map_or(0, |checkpoint| checkpoint.position);
        self.truth[..floor as usize].iter().for_each(|segment| head.apply(segment));
        head.floors = self.floors;
        // The checkpoint's own record follows it, so the log never ends at the floor.
        self.truth.get(floor as usize).inspect(|next| head.apply(next));
        head
    }

    /// Publishes a floor just short of the end of the log.
    fn trim(&mut self) {
        let Some(position) = (self.truth.len() as u64).checked_sub(1) else { return };
        if position == 0 || self.floors.cover(position) {
            return;
        }
        let root = FileName { stamp: Time(0), origin: 0, number: 0 };
        let checkpoint = Checkpoint { number: position, position, mark: Mark::default(), root };
        (self.floors.count, self.floors.last) = (position, Some(Floor::At(checkpoint)));
        let state = self.head_at_floor().state;
        let doomed = self.bucket.range(..=position).map(|(position, _)| *position);
        self.pending.extend(doomed.filter(|position| !state.keeps(*position)).map(Pending::Delete));
    }

    fn records_of(&self, client: u64) -> usize {
        let is_its =
            |it: &&Record| matches!(it, Record::Accepted { id, .. } if id.client.0 == client);
        self.truth.iter().flat_map(|segment| &segment.records).filter(is_its).count()
    }
}

fn id(client: u64) -> RequestId {
    RequestId { stamp: Time(0), client: ClientId(client), sequence: 0 }
}

fn request(client: u64) -> Request {
    let action = format::Action::Nothing;
    Request::Write(Write {
        id: id(client),
        action,
        basis: None,
        part: None,
        after: Time::default(),
        features: Features::ALL,
        follows: None,
        is_brief: false,
    })
}

#[test]
fn no_order_of_events_loses_or_doubles_a_commit() {
    let mut met = BTreeSet::new();
    for seed in 0..3000 {
        println!("seed {seed}");
        let machines = (1..=MACHINES as u64).map(Machine::new).collect();
        let mut world = World { machines, ..World::default() };
        let dice = &mut StdRng::seed_from_u64(seed);
        (0..300).for_each(|_| world.step(dice));
        met.append(&mut world.met);
    }
    let rare =
        ["a put lands after it has failed", "a trimmed position is written again", "an answer"];
    assert_eq!(Vec::from_iter(met), rare);
}

#[test]
fn a_verdict_is_forgotten_with_the_request_that_brought_it() {
    let mut machine = Machine::new(1);
    for number in 0..1000 {
        let txn = TxnId { request: id(number), attempt: 0 };
        let verdict = Verdict { txn, position: 1, ruling: Ruling::Abort };
        machine.handle(Event::Submitted(number, Arc::new(Request::Outcome(txn, Some(verdict)))));
        assert!(machine.poll().is_none());
        machine.handle(Event::Abandoned(number));
    }
    let kept = format!("{machine:?}").matches("Verdict {").count();
    assert!((1..=20).contains(&kept), "{kept} verdicts");
}
