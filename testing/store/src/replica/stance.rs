//! Confirming a read without a round of heartbeats.
//!
//! A leader's answer is fresh unless a later term committed something before the read began. That
//! takes a majority in the later term, and terms never go back. So it is enough that a majority
//! is seen, in any order and by anyone, to be in no later term once the read has begun. Of three
//! voters, the leader is one, and one witness is the other: the node that took the request, if it is
//! a voter, or else one whom the leader asks.

use serde::{Deserialize, Serialize};

use crate::map::NodeId;

/// What a replica shows to readers. It changes before anything that depends on it leaves the node,
/// and a replica that may have forgotten a term has none.
#[derive(Clone, Debug, PartialEq)]
pub enum Stance {
    /// It does not lead, or has yet to commit an entry of its own.
    Witness { term: u64, is_voter: bool },
    /// `index` covers every entry known to be committed in this term or before it.
    Leader { claim: Claim, index: u64 },
}

/// A leader's word that it led when it answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub leader: NodeId,
    pub term: u64,
    pub voters: Vec<NodeId>,
}

impl Stance {
    pub fn term(&self) -> u64 {
        match self {
            Self::Witness { term, .. } => *term,
            Self::Leader { claim, .. } => claim.term,
        }
    }
}

impl Claim {
    /// Whether the word of one more voter makes a majority.
    pub fn needs_one_witness(&self) -> bool {
        (2..=3).contains(&self.voters.len())
    }

    pub fn is_upheld_by(&self, witness: NodeId, term: u64) -> bool {
        self.needs_one_witness()
            && self.witnesses().any(|node| node == witness)
            && term <= self.term
    }

    /// Whom to ask: the leader's nearest neighbour, unless that one did not help.
    pub fn witness_other_than(&self, failed: Option<NodeId>) -> Option<NodeId> {
        self.witnesses().min_by_key(|node| (Some(*node) == failed, node.abs_diff(self.leader)))
    }

    fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().filter(|node| *node != self.leader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_in_no_later_term_upholds_a_claim() {
        let claim = Claim { leader: 1, term: 5, voters: vec![1, 2, 3] };
        assert!(claim.is_upheld_by(2, 5) && claim.is_upheld_by(3, 4));
        assert!(!claim.is_upheld_by(2, 6), "the witness has moved on");
        assert!(!claim.is_upheld_by(1, 5), "the leader counts once");
        assert!(!claim.is_upheld_by(4, 5), "a stranger has no vote");
        let moving = Claim { voters: vec![1, 2, 3, 4], ..claim };
        assert!(!moving.is_upheld_by(2, 5), "two of four are no majority");
    }
}
