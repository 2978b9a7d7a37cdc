//! Runs one machine's share of a workload: starts its processes, deals the blows, takes readings.

use std::path::Path;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::flock::{Accountant, Flock, myself, signal, sockets};
use super::progress::Progress;
use super::{Store, counters};
use crate::actors::{Part, Role, cast};
use crate::plan::Plan;
use crate::record::{Gauge, Record, Recorder, Struck, Used};
use crate::workload::{Blow, Fault, Victim};

/// How long past the drain a process may take to end by itself.
const LAST_SECONDS: f64 = 5.0;
/// The last of every so many machines is in the zone that is lost.
pub const ZONES: usize = 3;

enum Event {
    Start(Part),
    Strike(Fault),
    Thaw(Fault),
    Reading,
}

struct Driver<'a> {
    plan: &'a Plan,
    folder: &'a Path,
    name: String,
    store: &'a mut Store,
    /// The process of a store's node that somebody else has started here.
    node: Option<u32>,
    workers: Flock,
    recorder: Recorder,
    accountant: Accountant,
    progress: Progress,
    frozen: Vec<(Fault, u32)>,
    /// Present once this machine counts as lost. Its driver then only hands in the records.
    loss: Option<Struck>,
}

pub async fn drive(plan: &Plan, folder: &Path, store: &mut Store, node: Option<u32>) -> Result<()> {
    plan.save(folder)?;
    let name = format!("driver-{}", plan.machine);
    let mut driver = Driver {
        recorder: Recorder::create(folder, &name)?,
        workers: Flock::default(),
        accountant: Accountant::default(),
        progress: Progress::default(),
        frozen: Vec::new(),
        loss: None,
        plan,
        folder,
        name,
        store,
        node,
    };
    driver.count_requests().await;
    for (at, event) in events(plan) {
        // A lost machine writes down at once what it will never start, as it may be about to lose power.
        match (&driver.loss, &event) {
            (None, _) => plan.sleep_until(at).await,
            (Some(_), Event::Start(_)) => {}
            (Some(_), _) => continue,
        }
        match event {
            Event::Start(part) => driver.start(part)?,
            Event::Strike(fault) => driver.strike(fault),
            Event::Thaw(fault) => driver.thaw(fault),
            Event::Reading if at > plan.workload.duration_s && driver.is_done() => break,
            Event::Reading => driver.take_readings().await?,
        }
    }
    driver.count_requests().await;
    driver.recorder.write(&Record::Finished { process: driver.name });
    Ok(())
}

fn events(plan: &Plan) -> Vec<(f64, Event)> {
    let workload = &plan.workload;
    let machines = plan.machines.saturating_sub(workload.store.machines).max(1);
    let apart = workload.commit.relay_machines.min(machines - 1);
    let machine_of = |number: usize, part: &Part| match part.role {
        Role::Relay if apart > 0 => part.index % apart,
        _ => apart + number % (machines - apart),
    };
    let parts = cast(plan).into_iter().enumerate();
    let parts = parts.filter(|(number, part)| machine_of(*number, part) == plan.machine);
    let mut events: Vec<_> = parts.map(|(_, part)| (part.starts(), Event::Start(part))).collect();
    for fault in &workload.faults {
        events.push((fault.at_s, Event::Strike(*fault)));
    }
    let end = plan.deadline() + LAST_SECONDS;
    events.extend((0..=end as u32).map(|second| (f64::from(second), Event::Reading)));
    let freezes = workload.faults.iter().filter(|fault| matches!(fault.blow, Blow::Freeze(_)));
    events.extend(freezes.map(|fault| (fault.at_s + fault.for_s, Event::Thaw(*fault))));
    events.sort_by(|a, b| a.0.total_cmp(&b.0));
    events
}

impl Driver<'_> {
    fn start(&mut self, part: Part) -> Result<()> {
        if let Some(loss) = &self.loss {
            self.recorder.write(&Record::Struck(Struck { process: part.name(), ..loss.clone() }));
            return Ok(());
        }
        let mut command = myself()?;
        command.envs(self.store.environment()).arg("act").arg(self.folder);
        command.arg(serde_json::to_string(&part)?);
        self.workers.start(&part.name(), part.role.group(), &mut command)
    }

    fn is_done(&mut self) -> bool {
        // Other machines may still need this one's relays.
        let (running, is_alone) = (self.workers.running(), self.plan.machines == 1);
        if is_alone && running.iter().all(|(_, group, _)| *group == Role::Relay.group()) {
            running.iter().for_each(|(.., id)| signal(*id, Signal::TERM));
        }
        running.is_empty() && self.node.is_none()
    }

    /// Strikes the store, or this whole machine. Single writers and relays strike themselves.
    fn strike(&mut self, fault: Fault) {
        let nodes = self.store.nodes();
        let victims = match fault.blow.victim() {
            Victim::Store => nodes,
            Victim::Node => nodes.choose(&mut rand::rng()).cloned().into_iter().collect(),
            Victim::Zone if self.plan.machine % ZONES == ZONES - 1 => {
                let loss = Struck { fault, at: self.plan.now(), process: self.name.clone() };
                self.loss = matches!(fault.blow, Blow::Kill(_)).then_some(loss);
                self.workers.running()
            }
            _ => return,
        };
        for (process, _, id) in victims {
            if let Blow::Kill(_) = fault.blow {
                signal(id, Signal::KILL);
                self.store.note_killed(id);
            } else {
                signal(id, Signal::STOP);
                self.frozen.push((fault, id));
            }
            self.recorder.write(&Record::Struck(Struck { fault, at: self.plan.now(), process }));
        }
    }

    fn thaw(&mut self, fault: Fault) {
        for (_, id) in self.frozen.extract_if(.., |(cause, _)| *cause == fault) {
            signal(id, Signal::CONT);
        }
    }

    async fn take_readings(&mut self) -> Result<()> {
        self.store.ensure_alive()?;
        let (now, workers) = (self.plan.now(), self.workers.running());
        let node = self.node.map(|id| (format!("node-of-{}", self.plan.machine), "store", id));
        let all = Vec::from_iter(workers.iter().cloned().chain(self.store.nodes()).chain(node));
        self.read_counters(&all);
        let processes: Vec<_> = all.iter().map(|(_, group, id)| (*group, *id)).collect();
        for usage in self.accountant.usage(&processes, now, self.plan.machine) {
            self.recorder.write(&Record::Usage(usage));
        }
        let values = sockets().map(|count| ("sockets".to_owned(), count)).into_iter().collect();
        self.recorder.write(&Record::Gauge(Gauge { at: now, values }));
        let is_writing = workers.iter().any(|(_, group, _)| *group == Role::Writers.group());
        let followed = [Role::Writers.group(), Role::Relay.group()];
        let writers = workers.iter().filter(|(_, group, _)| followed.contains(group));
        for name in writers.map(|(name, ..)| name).chain([&self.name]) {
            self.progress.follow(self.folder, name);
        }
        if now > 0.5 && (now < self.plan.workload.duration_s + 0.5 || is_writing) {
            self.progress.show(now);
        }
        if self.frozen.is_empty() {
            self.count_requests().await;
        }
        Ok(())
    }

    fn read_counters(&self, processes: &[(String, &'static str, u32)]) {
        let (at, machine) = (self.plan.now(), self.plan.machine);
        let each =
            processes.iter().map(|(name, group, id)| (name, *group, counters::of_process(*id)));
        for (name, group, counters) in each.chain([(&self.name, "machine", counters::of_machine())])
        {
            let Some(counters) = counters else { continue };
            let used = Used { at, machine, group: group.to_owned(), counters };
            self.recorder.write(&Record::Used(name.clone(), used));
        }
    }

    async fn count_requests(&mut self) {
        if self.plan.machine == 0 {
            for (node, counts) in self.store.counts().await {
                self.recorder.write(&Record::Served { node, at: self.plan.now(), counts });
            }
        }
    }
}
