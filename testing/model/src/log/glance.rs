//! A holder that describes its table while its claim is under way, with two gets and no floor read.
//!
//! It may leave out its own claim, and nothing else that was written before it began.

use super::{Chain, Log, Step, World};
use crate::rules::Rule;
use crate::search::{Promise, Remarks};

/// What the first process knows of its last claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Glancer {
    /// Present if a glance may pass it.
    claim: Option<Chain>,
    glance: Option<Glance>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Glance {
    claim: Chain,
    /// How many positions were written when it began.
    written: usize,
    /// Whether the claim's position, and the next, were found empty or its own.
    is_clear: [bool; 2],
}

impl Log {
    pub(super) fn glance_steps(&self, world: &World, steps: &mut Vec<Step>) {
        match &world.glancer.glance {
            Some(glance) => {
                steps.extend((0..2).filter(|it| !glance.is_clear[*it]).map(Step::Glance))
            }
            None => steps.extend(world.glancer.claim.is_some().then_some(Step::BeginGlance)),
        }
    }

    /// A process sends a claim. It `lingers` if its answer does not come at once.
    pub(super) fn note_claim(&self, world: &mut World, at: usize, claim: &Chain, lingers: Lingers) {
        if at != 0 || !self.size.glances {
            return;
        }
        let Glancer { claim: last, glance } = &mut world.glancer;
        let follows =
            |it: &Glance| claim.starts_with(&it.claim) && claim.len() <= it.claim.len() + 1;
        glance.take_if(|it| !follows(it) && self.rules.has(Rule::GlanceInOneChain));
        *last = match lingers {
            Lingers::No => None,
            Lingers::Unheld if self.rules.has(Rule::GlanceUnderHold) => None,
            Lingers::Held | Lingers::Unheld => Some(claim.clone()),
        };
    }

    pub(super) fn begin_glance(&self, world: &mut World) {
        let (written, is_clear) =
            (world.truth.len(), [false, self.rules.lacks(Rule::GlanceAtNext)]);
        let begin = |claim| Glance { claim, written, is_clear };
        world.glancer.glance = world.glancer.claim.clone().map(begin);
    }

    pub(super) fn glance(&self, world: &mut World, offset: usize, remarks: &mut Remarks) {
        let Some(mut glance) = world.glancer.glance.take() else { return };
        let found = world.segments.get(glance.claim.len() - 1 + offset).and_then(Option::as_ref);
        if found.is_some_and(|it| it.last().is_none_or(|link| link.by != 0)) {
            let is_trimmed = glance.claim.len() + offset <= world.floor();
            return remarks.reach_if(is_trimmed, "a kept position stops a glance");
        }
        glance.is_clear[offset] = true;
        if glance.is_clear.contains(&false) {
            return world.glancer.glance = Some(glance);
        }
        remarks.reach_if(glance.written == glance.claim.len(), "a glance passes a claim that won");
        remarks.require(Promise::Fresh, glance.claim.starts_with(&world.truth[..glance.written]));
    }
}

/// Whether a claim stays under way, and if so whether it is the first of a position that is held.
#[derive(Clone, Copy)]
pub(super) enum Lingers {
    No,
    Held,
    Unheld,
}
