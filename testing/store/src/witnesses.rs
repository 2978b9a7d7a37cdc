//! What a node that has yet to join a store has heard from the others, and when that is enough.
//!
//! Joining cannot be undone, as the node would carry one store's map into the other. So it does not
//! join on the word of a single node, which may be a stray one, while others could say otherwise.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::map::NodeId;

/// A node's word counts for so long after it was last heard.
const WORD_LIFE: Duration = Duration::from_secs(30);
/// How long an added node waits for someone to contradict the only founder that answers.
const OBJECTION_TIME: Duration = Duration::from_secs(5);

struct Word {
    /// The store that the node has settled on.
    store: Option<u64>,
    first: Instant,
    last: Instant,
}

pub struct Witnesses {
    own: NodeId,
    founders: u64,
    words: HashMap<NodeId, Word>,
}

impl Witnesses {
    pub fn new(own: NodeId, founders: u64) -> Self {
        Self { own, founders, words: HashMap::new() }
    }

    /// Notes which store a node is of, and returns the one to join, if that is clear by now.
    pub fn hear(&mut self, node: NodeId, store: Option<u64>, now: Instant) -> Option<u64> {
        self.words.retain(|_, word| now < word.last + WORD_LIFE);
        let first = self.words.get(&node).filter(|it| it.store == store).map_or(now, |it| it.first);
        self.words.insert(node, Word { store, first, last: now });

        let settled = Vec::from_iter(self.words.iter().filter(|(_, word)| word.store.is_some()));
        if settled.iter().filter(|(_, word)| word.store == store).count() > 1 {
            return store;
        }
        let [(witness, word)] = settled[..] else { return None };
        let mut founders = 1..=self.founders;
        // A founder is called by every node. An added one may know of the founders alone.
        let is_only_way_in = !founders.contains(&self.own)
            && founders.contains(witness)
            && now >= word.first + OBJECTION_TIME;
        let has_heard_all = founders.all(|it| it == self.own || self.words.contains_key(&it));
        word.store.filter(|_| has_heard_all || is_only_way_in)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a node of a store with three founders joins, given who said what at which second.
    fn joined(own: NodeId, words: &[(NodeId, Option<u64>, u64)]) -> Option<u64> {
        let (mut witnesses, start) = (Witnesses::new(own, 3), Instant::now());
        words.iter().find_map(|&(node, store, second)| {
            witnesses.hear(node, store, start + Duration::from_secs(second))
        })
    }

    #[test]
    fn two_nodes_outweigh_a_stray_one_that_spoke_first() {
        let (stray, real) = (Some(7), Some(8));
        assert_eq!(joined(1, &[(4, stray, 0), (4, stray, 20), (2, real, 21), (3, real, 21)]), real);
        assert_eq!(joined(1, &[(3, stray, 0), (3, stray, 20), (2, real, 21), (4, real, 21)]), real);
        assert_eq!(joined(4, &[(3, stray, 0), (1, real, 1), (3, stray, 20), (2, real, 21)]), real);
    }

    #[test]
    fn one_node_is_enough_if_no_other_can_be_asked() {
        assert_eq!(joined(1, &[(4, Some(7), 0), (2, None, 0)]), None);
        assert_eq!(joined(1, &[(4, Some(7), 0), (2, None, 0), (3, None, 0)]), Some(7));
        assert_eq!(joined(6, &[(1, Some(7), 0), (1, Some(7), 5)]), Some(7));
        assert_eq!(joined(1, &[(4, Some(7), 0), (2, Some(8), 40), (3, None, 40)]), Some(8));
    }
}
