//! The failures of a run over many tables.

use ledgerline_format::{Error, Result};

/// A table that fails holds up no other. But in an outage each takes the whole of its timeout to fail,
/// which for a large lake would add up to hours.
#[derive(Debug)]
pub struct Failures {
    first: Option<Error>,
    unavailable_in_a_row: usize,
    most_in_a_row: usize,
}

impl Failures {
    /// For a run that takes so many tables at once.
    pub fn new(at_once: usize) -> Self {
        Self { first: None, unavailable_in_a_row: 0, most_in_a_row: at_once + 2 }
    }

    /// Notes how one table went. Fails if the run should not go on.
    pub fn note<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        let is_unavailable = matches!(outcome, Err(Error::Unavailable(_)));
        self.unavailable_in_a_row = if is_unavailable { self.unavailable_in_a_row + 1 } else { 0 };
        match outcome {
            Ok(done) => Ok(Some(done)),
            Err(error) if self.unavailable_in_a_row >= self.most_in_a_row => Err(error),
            Err(error) => {
                self.first.get_or_insert(error);
                Ok(None)
            }
        }
    }

    /// The first error, if there was one.
    pub fn end(self) -> Result<()> {
        self.first.map_or(Ok(()), Err)
    }
}
