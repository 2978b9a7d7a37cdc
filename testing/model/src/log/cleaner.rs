//! Publishing floors, and deleting under them.

use super::{Chain, Log, Step, World};
use crate::rules::Rule;
use crate::search::Remarks;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Floor {
    /// With the content of its checkpoint.
    At(Chain),
    Gone,
}

impl Floor {
    pub fn position(&self) -> usize {
        match self {
            Self::At(chain) => chain.len(),
            Self::Gone => usize::MAX,
        }
    }
}

impl Log {
    pub(super) fn cleaner_steps(&self, world: &World, cleaner: usize, steps: &mut Vec<Step>) {
        if world.cleaners[cleaner].is_some() {
            return steps.push(Step::PublishFloor(cleaner));
        }
        if world.is_gone() {
            return steps
                .extend(self.rules.lacks(Rule::KeepLastFloor).then_some(Step::DeleteFloors));
        }
        // A checkpoint's record comes after what it covers, so the head is never under a floor.
        let end = world.truth.len() + usize::from(self.rules.lacks(Rule::FloorBelowHead));
        let start = if self.rules.has(Rule::FloorsRise) { world.floor() + 1 } else { 1 };
        let is_new = |position: &usize| world.floors.iter().all(|f| f.position() != *position);
        let positions = (start..end).filter(is_new);
        steps.extend(positions.map(|position| Step::PlanFloor { cleaner, position }));
        steps.extend((!self.size.holds).then_some(Step::PlanPurge(cleaner)));
    }

    pub(super) fn plan(&self, world: &mut World, cleaner: usize, floor: Floor) {
        if self.rules.lacks(Rule::FloorBeforeDelete) {
            world.doomed |= self.under(&floor);
        }
        if self.rules.lacks(Rule::BlankUnderFloor) {
            world.blanked |= self.kept_under(&floor);
        }
        world.cleaners[cleaner] = Some((world.floors.len(), floor));
    }

    pub(super) fn publish(&self, world: &mut World, cleaner: usize, remarks: &mut Remarks) {
        let Some((number, floor)) = world.cleaners[cleaner].take() else { return };
        if number < world.floors.len() && self.rules.has(Rule::ClaimFloors) {
            return remarks.reach("a cleaner loses the race for a floor");
        }
        world.doomed |= self.under(&floor);
        world.blanked |= self.kept_under(&floor);
        world.floors.truncate(number);
        world.floors.push(floor);
    }

    /// The positions that may be blanked once a floor is published.
    fn kept_under(&self, floor: &Floor) -> u32 {
        let Floor::At(chain) = floor else { return 0 };
        let kept = (1..=chain.len()).filter(|at| self.keeps(chain, *at));
        kept.fold(0, |positions, at| positions | 1 << at)
    }

    /// The positions that may be deleted once a floor is published.
    fn under(&self, floor: &Floor) -> u32 {
        let Floor::At(chain) = floor else { return u32::MAX };
        let goes =
            |at: &usize| !self.keeps(chain, *at) || self.rules.lacks(Rule::KeepTakenPosition);
        (1..=chain.len()).filter(goes).fold(0, |positions, at| positions | 1 << at)
    }
}
