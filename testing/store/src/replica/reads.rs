//! Reads that wait for a majority to confirm their leader, as one witness was not enough.
//!
//! Reads share a round of heartbeats. One that arrives during a round waits for the next.

use super::Reply;

#[derive(Default)]
pub struct Reads {
    round: u64,
    confirming: Vec<Reply<u64>>,
    waiting: Vec<Reply<u64>>,
}

impl Reads {
    pub fn add(&mut self, reply: Reply<u64>) {
        self.waiting.push(reply);
    }

    pub fn wants_round(&self) -> bool {
        self.confirming.is_empty() && !self.waiting.is_empty()
    }

    /// Returns the round's name.
    pub fn start_round(&mut self) -> Vec<u8> {
        self.round += 1;
        self.confirming = std::mem::take(&mut self.waiting);
        self.round.to_be_bytes().to_vec()
    }

    pub fn end_round(&mut self, round: &[u8], index: u64) {
        if round == self.round.to_be_bytes() {
            for reply in self.confirming.drain(..) {
                reply.send(Ok(index)).ok();
            }
        }
    }

    pub fn refuse_all(&mut self) {
        *self = Self { round: self.round, ..Self::default() };
    }
}
