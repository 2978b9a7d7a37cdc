//! What a seed decides before its run begins.
//!
//! Each seed leaves out many kinds of fault and of work. A bug that needs two of them to meet is
//! found sooner when the others are not in the way.

use std::time::Duration;

use ledgerline_bucket::testing::{Faults, Listing, Profile};
use ledgerline_relay::Via;

use crate::dice::Dice;

/// Seeds from here on add definers, granters and a padder.
pub const FIRST_WIDE_SEED: u64 = 1 << 32;
/// Seeds from here on add changes by key and their resolvers instead.
pub const FIRST_KEYED_SEED: u64 = 1 << 33;
/// The 2^32 seeds from here on are keyed ones that add statements, which are redone.
pub const FIRST_STATEMENT_SEED: u64 = 1 << 36;
/// The 2^32 seeds from here on are plain ones that add sinks, which race to move an offset.
pub const FIRST_SINK_SEED: u64 = 1 << 37;
/// Seeds from here on also add engines' commits, which reach two catalogs.
pub const FIRST_ENGINE_SEED: u64 = 1 << 40;
/// Seeds from here on are plain ones again, but in each the store tells some times too early.
pub const FIRST_CLOCK_SEED: u64 = 1 << 41;
/// Seeds from here on take each [`Aim`] in turn.
pub const FIRST_AIMED_SEED: u64 = 1 << 42;
/// The seeds from this one to twice it have long queues of transactions.
pub const FIRST_CHAINED_SEED: u64 = 1 << 50;
/// The 2^32 seeds from here on have so many appends and transactions that parts are opened.
pub const FIRST_OPEN_SEED: u64 = 1 << 52;
/// The 2^32 seeds from here on open parts beside crowds, statements, sinks, undrops and merges.
pub const FIRST_MIXED_SEED: u64 = 1 << 53;
/// The 2^32 seeds from here on have parts that float, and half of them those other kinds of work too.
pub const FIRST_FLOATING_SEED: u64 = 1 << 54;
/// Added to a seed of any kind, it gives the tables files within segments and packs.
pub const CARRYING: u64 = 1 << 56;

/// The 2^32 seeds from here on always have relays, and crowds that read through them.
pub const FIRST_CROWD_SEED: u64 = 1 << 45;
/// The 2^32 seeds from here on have subscribers in place of those crowds.
pub const FIRST_SUBSCRIBER_SEED: u64 = 1 << 47;
/// The 2^32 seeds from here on drop tables, and bring them back just as cleanup comes for them.
pub const FIRST_UNDROP_SEED: u64 = 3 << 44;

/// A meeting of events that chance alone seldom brings about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    /// A write comes after both a change by key and its resolve, and has seen neither.
    Overtaking,
    /// A segment lands late, and the node that dates it is behind by about as much.
    HiddenPause,
    /// A restore copies files while others append, compact and clean.
    Copying,
}

const AIMS: [Aim; 3] = [Aim::Overtaking, Aim::HiddenPause, Aim::Copying];

/// One thing that a writer may do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Engine,
    Append,
    /// A transaction of appends alone.
    Appends,
    Stream,
    Sink,
    Upsert,
    ByKey,
    Delete,
    Overwrite,
    Restore,
    Compact,
    Alter,
    Transfer,
    Transaction,
    Name,
    Pin,
    Claim,
    Resolve,
    Exit,
}

/// Each kind of work, how often a seed has any of it, and its greatest weight.
const MENU: [(Work, f64, u64); 15] = [
    (Work::Append, 0.8, 8),
    (Work::Stream, 0.4, 6),
    (Work::Upsert, 0.6, 6),
    (Work::Delete, 0.5, 4),
    (Work::Overwrite, 0.4, 3),
    (Work::Restore, 0.3, 3),
    (Work::Compact, 0.6, 4),
    (Work::Alter, 0.2, 1),
    (Work::Transfer, 0.6, 6),
    (Work::Transaction, 0.6, 6),
    (Work::Name, 0.3, 4),
    (Work::Pin, 0.4, 4),
    (Work::Claim, 0.5, 4),
    (Work::Resolve, 0.8, 2),
    (Work::Exit, 0.3, 1),
];

#[derive(Debug)]
pub struct Plan {
    pub tables: u64,
    /// Each writer process's way to a committer, and how many callers share it.
    pub writers: Vec<(Via, u64)>,
    /// The ways of the processes that do only long merges, and of those that only compact.
    pub mergers: Vec<Via>,
    pub compactors: Vec<Via>,
    /// Whether it has changes by key that read nothing, and the ways of those that resolve them.
    pub is_keyed: bool,
    pub resolvers: Vec<Via>,
    /// The ways of those whose writes are overtaken by a change by key and its resolve.
    pub stragglers: Vec<Via>,
    /// These run statements that stand alone.
    pub redoers: Vec<Via>,
    /// The way of one whose restores copy files.
    pub restorer: Option<Via>,
    /// Whether the bucket at last loses a segment far from any head, and then a verdict.
    pub loses_more: bool,
    /// The ways of those that edit namespaces and create tables with rows, and of one that commits
    /// thousands of files at once.
    pub definers: Vec<Via>,
    pub padder: Option<Via>,
    /// The ways of those that grant and revoke.
    pub granters: Vec<Via>,
    /// The way of one that only creates, renames, swaps and drops tables, and appends to them.
    pub renamer: Option<Via>,
    /// The ways of those that drop tables and bring them back.
    pub undroppers: Vec<Via>,
    pub readers: u64,
    /// How many processes read in crowds. If any do, a copy of the lake is read at the end.
    pub crowds: u64,
    pub subscribers: u64,
    pub relays: u64,
    /// How many transactions a relay must have under way to offer open parts.
    pub opens_among: usize,
    /// And to offer floating ones instead.
    pub floats_among: usize,
    pub cleaners: u64,
    /// Whether each burst ends with every process killed, and only the lake log is cleaned.
    /// Tables then lie untouched, with parts that nobody has noted, while the lake log moves on.
    pub neglects_tables: bool,
    /// A kind of work appears as often as it should be chosen.
    pub work: Vec<Work>,
    /// The lengths of each burst of work, and of the lull after it.
    pub rounds: Vec<(Duration, Duration)>,
    /// The longest pause between two steps of an actor.
    pub think: Duration,
    /// How often a writer dawdles between writing its files and committing them.
    pub dawdling: f64,
    pub serializable: f64,
    /// How often a set of rows or keys goes in a file of its own.
    pub large_sets: f64,
    /// How often a data file is named as another engine would, and dated by the store.
    pub foreign_files: f64,
    /// How often one is enclosed in its request instead, if the tables have that feature.
    pub enclosed_files: Option<f64>,
    pub settings: Settings,
    pub hazards: Hazards,
}

/// Options of the code under test.
#[derive(Debug)]
pub struct Settings {
    pub checkpoint_every: u64,
    pub pack_bytes: u64,
    pub timeout: Duration,
    pub patience: Duration,
    pub hedge: bool,
    pub retention: Duration,
    pub grace: Duration,
}

#[derive(Debug)]
pub struct Hazards {
    pub bucket: Faults,
    /// Rates for each write and each call. Reads are many, so they get a tenth of these.
    pub crashes: f64,
    pub freezes: f64,
    pub stalls: f64,
    /// The rate at which a writer freezes for the longest time just before it reads a write set.
    pub freezes_at_write_sets: f64,
    /// The rate at which every process freezes for the longest time just as one claims a position,
    /// while a node of the store is so far behind that its date hides this.
    pub hidden_pauses: f64,
    pub rejections: f64,
    /// The rate at which a request is refused after it has had its effect, as if it had been sent twice
    /// and a token had expired in between. All of that process's requests are then refused for a while.
    pub expiries: f64,
    /// The rate at which calls to relays are lost, and at which they arrive twice.
    pub bad_calls: f64,
    /// The rate at which writes to the bucket and calls arrive again, at any time until the storm ends,
    /// and at which a writer sends a saved commit again.
    pub repeats: f64,
    /// The mean time between blows that come from outside: kills, outages and the like.
    pub blows_every: Option<Duration>,
    /// No freeze, stall or outage is longer.
    pub longest: Duration,
    /// No process's clock is further off, unless it is the `wrong_clock`.
    pub skew: Duration,
    /// What now and then tells a time that is so many seconds ahead.
    pub wrong_clock: Option<(WrongClock, i64)>,
    /// Whether the store rounds its times down to a second.
    pub rounds_times: bool,
    /// Whether its replies bear dates.
    pub dates_replies: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongClock {
    /// One of the store's three nodes, which dates the objects that it takes.
    Node,
    /// All its nodes, which are behind by little enough to be believed.
    Store,
    /// One reply of the store in five.
    Reply,
    /// Every reply of the store to one process.
    Replies,
    /// One process's machine.
    Machine,
}

impl Hazards {
    /// Whether the store may tell anyone a date that is too early.
    pub fn may_store_be_behind(&self) -> bool {
        self.wrong_clock.is_some_and(|(clock, error)| clock != WrongClock::Machine && error < 0)
    }

    /// How far the whole store may seem to be behind, if that is little enough to be believed.
    pub fn believed_lag(&self) -> Duration {
        match self.wrong_clock {
            Some((WrongClock::Replies | WrongClock::Store, error @ -900..0)) => {
                seconds(error.unsigned_abs())
            }
            _ => Duration::ZERO,
        }
    }
}

impl Plan {
    pub fn new(dice: &Dice, seed: u64) -> Self {
        let mut plan = Self::of_kind(dice, seed % CARRYING);
        if seed >= CARRYING {
            plan.enclosed_files = Some(dice.one_of([0.5, 1.0]));
            // A row takes 32 bytes.
            plan.settings.pack_bytes = dice.one_of([1, 16, 64, 1 << 20]);
            plan.cleaners = plan.cleaners.max(1);
        }
        plan
    }

    fn of_kind(dice: &Dice, seed: u64) -> Self {
        let mut plan = match seed >> 32 == FIRST_CROWD_SEED >> 32 {
            true => Self::draw(dice, 0).with_crowds(dice),
            false if seed >> 32 == FIRST_SINK_SEED >> 32 => {
                let mut plan = Self::draw(dice, 0);
                plan.work.extend(vec![Work::Sink; dice.one_of([8, 30])]);
                plan
            }
            false if seed >> 32 == FIRST_SUBSCRIBER_SEED >> 32 => {
                Self { crowds: 0, subscribers: 3, ..Self::draw(dice, 0).with_crowds(dice) }
            }
            false if seed >> 32 == FIRST_UNDROP_SEED >> 32 => {
                Self::draw(dice, 0).with_undrops(dice)
            }
            false if seed >> 32 == FIRST_OPEN_SEED >> 32 => {
                Self::draw(dice, dice.one_of([0, FIRST_KEYED_SEED])).with_open_parts(dice)
            }
            false if seed >> 32 == FIRST_MIXED_SEED >> 32 => {
                Self::draw(dice, FIRST_KEYED_SEED).with_open_parts(dice).with_company(dice)
            }
            false if seed >> 32 == FIRST_FLOATING_SEED >> 32 => {
                let plan =
                    Self::draw(dice, dice.one_of([0, FIRST_KEYED_SEED])).with_open_parts(dice);
                let plan = if plan.is_keyed { plan.with_company(dice) } else { plan };
                Self { floats_among: dice.one_of([0, 0, 3]), ..plan }
            }
            false => Self::draw(dice, seed),
        };
        plan.hazards.dates_replies = seed & 1 > 0;
        plan
    }

    fn with_undrops(mut self, dice: &Dice) -> Self {
        self.writers.truncate(2);
        self.undroppers = vec![self.writers[0].0, Via::Direct];
        (self.cleaners, self.neglects_tables) = (2, false);
        (self.think, self.settings.retention) = (millis(400), seconds(dice.one_of([0, 1, 3])));
        self.rounds = vec![(seconds(8), seconds(dice.one_of([0, 3]))); 3];
        self
    }

    /// A look can be out of date only if another committer goes on while it is held up.
    fn with_crowds(mut self, dice: &Dice) -> Self {
        (self.relays, self.crowds, self.readers) = (dice.one_of([1, 1, 2, 3]), 2, 1);
        self.writers.truncate(2);
        self.writers.push((dice.one_of([Via::Direct, Via::Direct, Via::Auto]), 1));
        self.renamer = dice.chance(0.6).then_some(Via::Direct);
        self.work.extend([Work::Append, Work::Transfer].repeat(3));
        (self.think, self.neglects_tables) = (millis(400), false);
        self.rounds = vec![(seconds(4), seconds(dice.one_of([0, 3, 20]))); 3];
        let hazards = &mut self.hazards;
        hazards.longest = hazards.longest.min(seconds(dice.one_of([2, 10])));
        hazards.bucket.late_by = hazards.bucket.late_by.min(hazards.longest * 2);
        hazards.blows_every = Some(millis(dice.one_of([500, 2000])));
        self
    }

    fn draw(dice: &Dice, seed: u64) -> Self {
        if (FIRST_CHAINED_SEED..FIRST_CHAINED_SEED * 2).contains(&seed) {
            return Self::new(dice, 0).chained(dice);
        }
        let aim = seed.checked_sub(FIRST_AIMED_SEED).map(|at| AIMS[at as usize % AIMS.len()]);
        let is_keyed = (FIRST_KEYED_SEED..FIRST_CLOCK_SEED).contains(&seed)
            || aim == Some(Aim::Overtaking)
            || aim == Some(Aim::Copying) && dice.chance(0.4);
        let is_wide = (FIRST_WIDE_SEED..FIRST_KEYED_SEED).contains(&seed);
        // The lake log is trimmed only after ten minutes, and a failed create after an hour.
        let age = dice.chance(0.15).then(|| seconds(dice.one_of([700, 700, 4000])));
        let relays = if age.is_some() { 0 } else { dice.one_of([0, 0, 1, 2, 3]) };
        let via = || match relays {
            0 => dice.one_of([Via::Direct, Via::Inbox, Via::Auto]),
            _ => dice.one_of([Via::Direct, Via::Inbox, Via::Auto, Via::Relay]),
        };
        let shared = dice.chance(0.5).then(via);
        let writer = |_| (shared.unwrap_or_else(via), dice.one_of([1, 1, 2, 3]));
        let served = MENU.iter().filter(|(_, rate, _)| dice.chance(*rate));
        let work =
            served.flat_map(|&(work, _, most)| vec![work; dice.within(1..most + 1) as usize]);
        let lull = age.unwrap_or(seconds(dice.one_of([0, 3, 20, 20])));
        let round =
            |_| (millis(dice.within(400..2500)), lull.mul_f64(dice.one_of([0.0, 0.2, 0.9, 1.0])));
        let mut plan = Self {
            tables: dice.one_of([1, 2, 2, 3]),
            writers: (0..dice.one_of([1, 2, 2, 3, 3, 4, 6])).map(writer).collect(),
            mergers: Vec::new(),
            compactors: Vec::new(),
            is_keyed,
            resolvers: Vec::new(),
            stragglers: Vec::new(),
            redoers: Vec::new(),
            restorer: None,
            loses_more: aim.is_some(),
            definers: Vec::new(),
            padder: None,
            granters: Vec::new(),
            renamer: None,
            undroppers: Vec::new(),
            readers: dice.within(1..3),
            crowds: 0,
            subscribers: 0,
            relays,
            opens_among: [0, 0, 2, 8][(seed >> 1) as usize % 4],
            floats_among: 8,
            neglects_tables: age.is_some() && dice.chance(0.35),
            cleaners: dice.one_of([0, 1, 1, 2, 2]),
            work: work.chain([Work::Append]).collect(),
            rounds: (0..dice.within(2..6)).map(round).collect(),
            think: millis(dice.one_of([50, 400, 1500])),
            dawdling: dice.one_of([0.0, 0.03, 0.15]),
            serializable: dice.one_of([0.0, 0.3, 1.0]),
            large_sets: dice.one_of([0.0, 0.2, 0.8]),
            foreign_files: dice.one_of([0.0, 0.0, 0.3]),
            enclosed_files: None,
            settings: Settings::new(dice),
            hazards: Hazards::new(dice, age),
        };
        let ways = |count| Vec::from_iter((0..count).map(|_| shared.unwrap_or_else(via)));
        plan.mergers = ways(dice.one_of([0, 0, 0, 2, 3]));
        plan.compactors = ways(dice.one_of([0, 0, 0, 1, 2, 3]));
        plan.renamer = ways(dice.one_of([0, 0, 0, 1])).pop();
        if age.is_none() && dice.chance(0.04) {
            plan.mergers = ways(4);
            plan.lengthen(dice);
        }
        if dice.chance(0.15) {
            plan.work.extend([Work::Alter; 3]);
        }
        if dice.chance(0.2) {
            plan.add_wrong_clock(dice);
        }
        if is_wide {
            plan.definers = ways(dice.one_of([1, 2, 3]));
            plan.padder = ways(dice.one_of([0, 0, 0, 1])).pop();
            plan.granters = ways(dice.one_of([0, 2, 3]));
        }
        if is_keyed {
            plan.work.extend(vec![Work::ByKey; dice.one_of([2, 8, 20])]);
            plan.resolvers = ways(dice.one_of([0, 1, 2, 3]));
        }
        if (FIRST_ENGINE_SEED..FIRST_CLOCK_SEED).contains(&seed) {
            plan.work.extend(vec![Work::Engine; dice.one_of([4, 20])]);
        }
        plan.hazards.expiries = dice.one_of([0.0, 0.0, 0.0, 0.01, 0.05]);
        if age.is_none() && dice.chance(0.14) {
            plan.mergers.extend(ways(3));
            plan.outrun_mergers();
        }
        if seed >> 32 == FIRST_STATEMENT_SEED >> 32 {
            plan.redoers = ways(dice.one_of([1, 2, 3]));
            plan.work.extend([Work::Append, Work::Delete].repeat(dice.one_of([0, 2])));
            (plan.tables, plan.think) = (plan.tables.min(2), plan.think.min(millis(400)));
        }
        match aim {
            Some(Aim::Overtaking) => {
                (plan.stragglers, plan.large_sets) = (ways(2), 0.5);
                plan.rounds.push((seconds(10), seconds(0)));
            }
            Some(Aim::HiddenPause) => plan.hide_pauses(dice),
            Some(Aim::Copying) => {
                plan.restorer = ways(1).pop();
                plan.let_restores_copy(dice);
            }
            None if seed >= FIRST_CLOCK_SEED => plan.mislead(dice),
            None => {}
        }
        plan
    }

    /// The whole store is never a few minutes ahead, which misdates every log that it touches.
    fn add_wrong_clock(&mut self, dice: &Dice) {
        use WrongClock::{Machine, Node, Replies, Reply, Store};
        const YEAR: i64 = 365 * 86_400;
        let clock = dice.one_of([Node, Reply, Replies, Machine]);
        let (clock, error) =
            match (clock, dice.one_of([20, 600, 7200, YEAR]) * dice.one_of([1, -1])) {
                (Replies, error @ 0..900) => (Store, -error),
                other => other,
            };
        self.hazards.wrong_clock = Some((clock, error));
        if clock != Machine {
            self.hazards.skew = self.hazards.skew.min(millis(300));
            // Another engine's file has no date but the store's.
            self.foreign_files *= f64::from(error > 0);
        }
    }

    /// Has the store mislead some committers, or hide how long their segments were held up.
    fn mislead(&mut self, dice: &Dice) {
        let hazards = &mut self.hazards;
        (hazards.skew, hazards.longest) = (hazards.skew.min(millis(300)), seconds(12));
        self.foreign_files = 0.0;
        if dice.chance(0.3) {
            (hazards.wrong_clock, self.tables) = (Some((WrongClock::Replies, -600)), 3);
            return;
        }
        hazards.wrong_clock = Some((WrongClock::Node, -12));
        (hazards.stalls, hazards.crashes) = (0.08, dice.one_of([0.0, 0.03]));
        self.writers.truncate(1);
        (self.mergers, self.compactors) = (Vec::new(), Vec::new());
        (self.cleaners, self.settings.retention) = (1, seconds(12));
        self.rounds = vec![(seconds(4), seconds(0)); 12];
    }

    /// Only a late note, or the lack of a witness, then keeps cleanup from expiring a version too soon.
    fn hide_pauses(&mut self, dice: &Dice) {
        let hazards = &mut self.hazards;
        (hazards.skew, hazards.longest) = (hazards.skew.min(millis(300)), seconds(24));
        (hazards.wrong_clock, hazards.hidden_pauses) = (Some((WrongClock::Node, -24)), 0.15);
        hazards.bucket.late_by = hazards.bucket.late_by.min(seconds(24));
        if dice.chance(0.8) {
            // A process that starts during the pause would take the position.
            (hazards.blows_every, hazards.crashes, hazards.freezes) = (None, 0.0, 0.0);
            (hazards.stalls, hazards.expiries) = (0.0, 0.0);
        }
        self.writers.truncate(2);
        (self.mergers, self.compactors) = (Vec::new(), Vec::new());
        (self.cleaners, self.neglects_tables, self.foreign_files) = (2, false, 0.0);
        (self.think, self.settings.retention) = (millis(1500), seconds(dice.one_of([12, 24, 30])));
        // A committer that gave up on its claim would date another.
        (self.settings.patience, self.settings.timeout) = (seconds(30), seconds(60));
        self.rounds = vec![(seconds(40), seconds(0)); 3];
    }

    /// Any change of rows refuses a restore that is copying, so most of these seeds have few.
    fn let_restores_copy(&mut self, dice: &Dice) {
        self.rounds.push((seconds(30), seconds(0)));
        self.writers.truncate(2);
        (self.readers, self.cleaners, self.think) = (1, self.cleaners.max(1), millis(1500));
        (self.mergers, self.neglects_tables) = (Vec::new(), false);
        self.settings.retention = seconds(dice.one_of([3, 8, 20]));
        self.hazards.longest = self.hazards.longest.min(seconds(15));
        if dice.chance(0.8) {
            self.work = dice.some(std::mem::take(&mut self.work), 1);
            self.work.extend([Work::Append, Work::Append, Work::Compact].repeat(4));
            self.work.push(Work::Pin);
        }
    }

    /// Has many transactions wait behind each other, while some of their coordinators die or stall.
    fn chained(mut self, dice: &Dice) -> Self {
        (self.tables, self.relays, self.think) = (3, dice.one_of([1, 2]), millis(50));
        self.writers =
            vec![(Via::Auto, 5), (Via::Auto, 5), (dice.one_of([Via::Direct, Via::Auto]), 2)];
        (self.mergers, self.compactors, self.neglects_tables) = (Vec::new(), Vec::new(), false);
        self.work = [Work::Transaction, Work::Transaction, Work::Append].into();
        self.rounds = vec![(seconds(2), seconds(dice.one_of([0, 20]))); 3];
        self.hazards.longest = self.hazards.longest.min(seconds(40));
        self.hazards.bucket.late_by = self.hazards.bucket.late_by.min(seconds(40));
        self
    }

    /// Keeps the seed's other work, which must pass the open parts or close them.
    fn with_open_parts(mut self, dice: &Dice) -> Self {
        let mut work = std::mem::take(&mut self.work);
        work.extend([Work::Append, Work::Append, Work::Appends].repeat(dice.one_of([4, 30])));
        let compactors = dice.some(std::mem::take(&mut self.compactors), 1);
        let subscribers = dice.within(0..2);
        let mut plan = Self { work, compactors, subscribers, opens_among: 0, ..self.chained(dice) };
        // So it is with the transactions of writers that know nothing of floating parts.
        plan.floats_among = usize::MAX;
        // A relay must live a while to open any.
        let (hazards, share) = (&mut plan.hazards, dice.one_of([0.03, 0.2, 1.0]));
        for rate in
            [&mut hazards.crashes, &mut hazards.freezes, &mut hazards.stalls, &mut hazards.expiries]
        {
            *rate *= share;
        }
        plan.hazards.skew = plan.hazards.skew.min(millis(dice.one_of([0, 300, 5000])));
        plan
    }

    /// Adds some of the actors that otherwise have seeds to themselves.
    fn with_company(mut self, dice: &Dice) -> Self {
        let via = |_| dice.one_of([Via::Auto, Via::Auto, Via::Direct]);
        let ways = || Vec::from_iter((0..dice.one_of([0, 0, 1, 2])).map(via));
        (self.redoers, self.undroppers, self.mergers) = (ways(), ways(), ways());
        self.crowds = dice.one_of([0, 0, 1]);
        self.work.extend(vec![Work::Sink; dice.one_of([0, 8])]);
        self
    }

    /// Adds a burst that takes one table past its 64th checkpoint, where a stretch of write sets ends.
    fn lengthen(&mut self, dice: &Dice) {
        self.rounds.push((seconds(45), seconds(0)));
        self.writers.truncate(2);
        (self.tables, self.readers, self.think) = (1, 1, millis(1500));
        self.hazards.longest = self.hazards.longest.min(seconds(2));
        self.hazards.bucket.late_by = self.hazards.bucket.late_by.min(seconds(4));
        self.settings.checkpoint_every = 2;
        self.settings.retention = seconds(dice.one_of([10, 60]));
    }

    /// Adds a burst in which cleanup may delete a write set that a frozen merger is about to read.
    ///
    /// The merger's version must be retained when it looks, and it must still be waiting when it thaws.
    fn outrun_mergers(&mut self) {
        self.rounds.push((seconds(30), seconds(0)));
        self.writers.truncate(2);
        (self.tables, self.readers, self.cleaners, self.think) = (1, 1, 2, millis(1500));
        (self.hazards.longest, self.hazards.freezes_at_write_sets) = (seconds(15), 0.5);
        self.settings.checkpoint_every = 2;
        (self.settings.retention, self.settings.grace) = (seconds(4), seconds(5));
        (self.settings.patience, self.settings.timeout) = (seconds(30), seconds(60));
    }

    /// How long the storm lasts.
    pub fn storm(&self) -> Duration {
        self.rounds.iter().map(|(burst, lull)| *burst + *lull).sum()
    }

    /// Whether the accounts must always add up. A restore puts back old balances.
    pub fn keeps_balance(&self) -> bool {
        !self.work.contains(&Work::Restore) && self.restorer.is_none()
    }
}

impl Settings {
    fn new(dice: &Dice) -> Self {
        Self {
            checkpoint_every: dice.one_of([2, 3, 5, 8, 32]),
            pack_bytes: u64::MAX,
            timeout: seconds(dice.one_of([2, 5, 20, 60])),
            patience: seconds(dice.one_of([1, 4, 30])),
            hedge: dice.chance(0.7),
            retention: millis(dice.one_of([0, 500, 3_000, 20_000])),
            grace: seconds(dice.one_of([2, 5, 20])),
        }
    }
}

impl Hazards {
    fn new(dice: &Dice, age: Option<Duration>) -> Self {
        let rate = |high: f64| dice.one_of([0.0, 0.0, high / 8.0, high]);
        let longest = seconds(dice.one_of([2, 10, 40, 70]));
        let longest = age.filter(|_| dice.chance(0.7)).map_or(longest, |age| age + longest);
        let lag = Listing::Lagging(dice.span(seconds(60)));
        let profile = dice.one_of([Profile::S3, Profile::S3, Profile::S3Narrow]);
        let errors = rate(0.15);
        Self {
            bucket: Faults {
                profile,
                errors,
                throttles: errors / 3.0,
                lost_replies: rate(0.25),
                late_writes: rate(0.2),
                late_by: dice.span(longest * 2),
                conflicts: rate(0.25),
                listing: dice.one_of([Listing::Fresh, lag]),
                ignores_conditions: false,
                ..Faults::default()
            },
            crashes: rate(0.03),
            freezes: rate(0.04),
            stalls: rate(0.08),
            freezes_at_write_sets: 0.0,
            hidden_pauses: 0.0,
            rejections: if dice.chance(0.15) { rate(0.05) } else { 0.0 },
            expiries: 0.0,
            bad_calls: rate(0.15),
            repeats: rate(0.3),
            blows_every: dice.chance(0.6).then(|| millis(dice.one_of([500, 2000]))),
            longest,
            skew: millis(dice.one_of([0, 300, 5_000, 600_000])),
            wrong_clock: None,
            rounds_times: dice.chance(0.5),
            dates_replies: false,
        }
    }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
