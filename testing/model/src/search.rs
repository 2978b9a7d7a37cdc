//! Runs a [`Protocol`] under stateright, with one named property per promise and rare branch.

use std::fmt::{self, Debug};
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

const THREADS: usize = 4;

/// What the protocol owes its users. `docs/guarantees.md` gives each its exact meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// An answer is true for good, and a request is applied at most once.
    Saved,
    /// A version always reads the same.
    Exact,
    /// Two commits that conflict never both succeed.
    Conflicts,
    /// A transaction is in all of its tables or none, in every snapshot and as of every time.
    AllOrNone,
    /// A read sees what was acknowledged before it began.
    Fresh,
    /// Cleanup deletes nothing that is still needed.
    Kept,
    /// A snapshot holds no commit without those that its writer had made before.
    Ordered,
    /// The names and versions at a past time stay as they were.
    Repeatable,
    /// No part holds up its table for ever: cycles are broken, and an abort takes effect.
    Progress,
}

impl Promise {
    const ALL: [Self; 9] = [
        Self::Saved,
        Self::Exact,
        Self::Conflicts,
        Self::AllOrNone,
        Self::Fresh,
        Self::Kept,
        Self::Ordered,
        Self::Repeatable,
        Self::Progress,
    ];

    fn name(self) -> &'static str {
        match self {
            Self::Saved => "P1 saved",
            Self::Exact => "P2 exact",
            Self::Conflicts => "P3 conflicts",
            Self::AllOrNone => "P4 all or none",
            Self::Fresh => "P5 fresh",
            Self::Kept => "P6 kept",
            Self::Ordered => "P7 ordered",
            Self::Repeatable => "P8 repeatable",
            Self::Progress => "progress",
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A few processes and a bucket, and every way in which they can move.
pub(crate) trait Protocol: Send + Sync + 'static {
    type World: Clone + Debug + Hash + Eq + Send + Sync;
    type Step: Copy + Debug + PartialEq + Send + Sync;

    fn start(&self) -> Self::World;
    fn steps(&self, world: &Self::World) -> Vec<Self::Step>;
    fn take(&self, world: &mut Self::World, step: Self::Step, remarks: &mut Remarks);
}

/// What was notable about one step.
#[derive(Default)]
pub(crate) struct Remarks {
    broken: Option<Promise>,
    reached: Vec<&'static str>,
}

impl Remarks {
    pub fn require(&mut self, promise: Promise, holds: bool) {
        if !holds {
            self.broken.get_or_insert(promise);
        }
    }

    pub fn reach(&mut self, branch: &'static str) {
        self.reached.push(branch);
    }

    pub fn reach_if(&mut self, condition: bool, branch: &'static str) {
        if condition {
            self.reach(branch);
        }
    }
}

/// What a search found.
#[derive(Debug)]
pub struct Report {
    /// How many distinct states it visited. That is all of them, unless a promise broke.
    pub states: usize,
    /// A broken promise, and the steps that break it.
    pub violation: Option<(Promise, Vec<String>)>,
    /// The rare branches that it should have reached and did not.
    pub unreached: Vec<&'static str>,
}

/// Remarks lead to dead ends of their own, so that they do not multiply the worlds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Node<W> {
    At(W),
    Broken(Promise),
    Reached(usize),
}

struct Search<P> {
    protocol: P,
    branches: &'static [&'static str],
}

/// Stateright's conditions cannot capture, so each index needs a function of its own.
macro_rules! conditions {
    ($condition:ident: $($index:literal)*) => { [$($condition::<P, $index>),*] };
}

fn is_kept<P: Protocol, const I: usize>(_: &Search<P>, node: &Node<P::World>) -> bool {
    *node != Node::Broken(Promise::ALL[I])
}

fn is_reached<P: Protocol, const I: usize>(_: &Search<P>, node: &Node<P::World>) -> bool {
    *node == Node::Reached(I)
}

impl<P: Protocol> Model for Search<P> {
    type State = Node<P::World>;
    type Action = (P::Step, Self::State);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Node::At(self.protocol.start())]
    }

    fn actions(&self, node: &Self::State, actions: &mut Vec<Self::Action>) {
        let Node::At(world) = node else { return };
        for step in self.protocol.steps(world) {
            let (mut next, mut remarks) = (world.clone(), Remarks::default());
            self.protocol.take(&mut next, step, &mut remarks);
            let wanted = |branch| self.branches.iter().position(|wanted| wanted == branch);
            let reached = remarks.reached.iter().filter_map(wanted);
            actions.extend(reached.map(|index| (step, Node::Reached(index))));
            match remarks.broken {
                Some(promise) => actions.push((step, Node::Broken(promise))),
                None if next != *world => actions.push((step, Node::At(next))),
                None => {}
            }
        }
    }

    fn next_state(&self, _: &Self::State, (_, next): Self::Action) -> Option<Self::State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let kept = Promise::ALL.iter().zip(conditions!(is_kept: 0 1 2 3 4 5 6 7 8));
        let reached = self.branches.iter().zip(conditions!(is_reached: 0 1 2 3 4 5 6 7 8 9));
        kept.map(|(promise, condition)| Property::always(promise.name(), condition))
            .chain(reached.map(|(branch, condition)| Property::sometimes(branch, condition)))
            .collect()
    }
}

/// In which order to visit the states.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Order {
    /// Takes little memory.
    DepthFirst,
    /// Finds a shortest trace.
    BreadthFirst,
}

pub(crate) fn search<P: Protocol>(
    protocol: P,
    branches: &'static [&'static str],
    order: Order,
) -> Report {
    let checker = Search { protocol, branches }.checker().finish_when(HasDiscoveries::AnyFailures);
    match order {
        Order::DepthFirst => report(&checker.threads(THREADS).spawn_dfs().join()),
        Order::BreadthFirst => report(&checker.spawn_bfs().join()),
    }
}

fn report<P: Protocol>(checker: &impl Checker<Search<P>>) -> Report {
    let mut found = checker.discoveries();
    let violations = Promise::ALL.into_iter().filter_map(|promise| {
        let steps = found.remove(promise.name())?.into_actions();
        Some((promise, steps.iter().map(|(step, _)| format!("{step:?}")).collect::<Vec<_>>()))
    });
    let violation = violations.min_by_key(|(_, steps)| steps.len());
    let branches = checker.model().branches.iter().copied();
    let unreached = branches.filter(|branch| !found.contains_key(branch)).collect();
    Report { states: checker.unique_state_count(), violation, unreached }
}
