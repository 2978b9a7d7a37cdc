//! A transaction as it is handed to a coordinator, and how it ends.

use serde::{Deserialize, Serialize};

use crate::{
    Action, Answer, Basis, Features, Mark, Naming, Part, Refusal, RequestId, TableId, Time, Write,
};

/// One request over one or more tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    /// Shared by its parts.
    pub id: RequestId,
    /// What it does to each table, and what it saw there.
    pub writes: Vec<(TableId, Action, Option<Basis>)>,
    /// Its change of names.
    pub naming: Option<Naming>,
    /// The [`Write::after`] of its parts.
    #[serde(default)]
    pub after: Time,
    /// What its writer knows, whoever coordinates it.
    #[serde(default)]
    pub features: Features,
}

impl Transaction {
    /// Whether one of its changes [is hollow](crate::Change::is_hollow).
    pub fn is_hollow(&self) -> bool {
        self.writes.iter().any(|(_, it, _)| matches!(it, Action::Change(it) if it.is_hollow()))
    }

    /// The request for one of its `writes`.
    pub fn write(&self, action: Action, basis: Option<Basis>, part: Option<Part>) -> Write {
        let (after, features) = (self.after, self.features);
        Write { basis, part, after, features, ..Write::new(self.id, action) }
    }
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// With its mark in each table.
    Saved(Vec<Mark>),
    /// By the table at this index.
    Refused(usize, Refusal),
    /// Only history can say.
    Forgotten,
}

impl Ending {
    /// What the answers of all the tables add up to. None calls for another attempt.
    pub fn of(answers: &[Answer]) -> Option<Self> {
        let mut marks = Vec::new();
        for (index, answer) in answers.iter().enumerate() {
            match answer {
                Answer::Saved(mark) => marks.push(*mark),
                Answer::Refused(refusal) => return Some(Self::Refused(index, refusal.clone())),
                _ => {}
            }
        }
        if marks.len() == answers.len() {
            return Some(Self::Saved(marks));
        }
        answers.contains(&Answer::Forgotten).then_some(Self::Forgotten)
    }
}
