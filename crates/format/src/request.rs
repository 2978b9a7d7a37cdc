//! What is asked of a committer, and what it answers. The same by every way.

use serde::{Deserialize, Serialize};

use crate::{
    Action, Ending, Features, Filter, Landed, Mark, Part, Passage, Position, Proposal, Refusal,
    RequestId, Seen, TableId, Time, Transaction, TxnId, Verdict, Version,
};

/// Any request may be sent any number of times, to any committers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "nearly all are writes")]
pub enum Request {
    /// Put this in the log.
    Write(Write),
    /// Refuse this request unless it already has an outcome, and give the outcome.
    Withdraw(RequestId),
    /// Let nothing more go ahead of this saved part, and give its ticket (R21).
    Close {
        /// Its transaction.
        txn: TxnId,
        /// See [`Write::is_brief`].
        is_brief: bool,
    },
    /// Give the outcome of a part. The verdict, if the sender has it, saves a look at the lake log.
    Outcome(TxnId, Option<Verdict>),
    /// To the lake log: commit this transaction unless it has a verdict.
    Propose(Proposal),
    /// The same for one with floating parts. An older committer would drop those, and cannot decode this.
    ProposeAfloat(Proposal),
    /// To the lake log: tell of these floating parts, and let a table's writes go ahead of them (R26).
    Pass(Passage),
    /// To the lake log: abort this transaction unless it has a verdict.
    Abort(Undecided),
    /// To the lake log's leader: coordinate this transaction. It takes no record of that log.
    Coordinate(Transaction),
}

/// What the sender of a request wants to know. Requests that ask the same have the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// How did this request end, or this attempt at it?
    Outcome(RequestId, Option<u32>),
    /// Is this part in the log, if it has not ended?
    Place(TxnId),
    /// The same, but it need not have its place yet.
    Offer(TxnId),
    /// What is this part's verdict?
    Verdict(Undecided),
    /// The same, unless its brief proposal is of no use.
    Turn(Undecided),
    /// What is known of this table's parts, once it has landed up to a position and the lake log has another?
    Passage(TableId, Position, Position),
    /// How did this transaction end, in all its tables?
    Ending(RequestId),
}

impl Request {
    /// The request for a commit verdict.
    pub fn propose(proposal: Proposal) -> Self {
        if proposal.afloat.is_empty() {
            Self::Propose(proposal)
        } else {
            Self::ProposeAfloat(proposal)
        }
    }

    /// What it asks.
    pub fn question(&self) -> Question {
        match self {
            Self::Write(write) => match &write.part {
                None => Question::Outcome(write.id, None),
                Some(part) => {
                    let txn = TxnId { request: write.id, attempt: part.attempt };
                    if part.open_in.is_some() { Question::Offer(txn) } else { Question::Place(txn) }
                }
            },
            Self::Close { txn, .. } => Question::Place(*txn),
            Self::Withdraw(id) => Question::Outcome(*id, None),
            Self::Outcome(txn, _) => Question::Outcome(txn.request, Some(txn.attempt)),
            Self::Propose(it) | Self::ProposeAfloat(it) if it.is_brief() => {
                Question::Turn(it.subject)
            }
            Self::Propose(it) | Self::ProposeAfloat(it) => Question::Verdict(it.subject),
            Self::Pass(Passage { table, landed, at_least, .. }) => {
                Question::Passage(*table, landed.map_or(0, |it| it.position), *at_least)
            }
            Self::Abort(part) => Question::Verdict(*part),
            Self::Coordinate(txn) => Question::Ending(txn.id),
        }
    }

    /// Whether a brief [`Ticket`] will do.
    pub fn is_brief(&self) -> bool {
        matches!(
            self,
            Self::Write(Write { is_brief: true, .. }) | Self::Close { is_brief: true, .. }
        )
    }
}

impl Question {
    /// The request of this log that it is about. A verdict is about a request of other logs.
    pub(crate) fn request(self) -> Option<RequestId> {
        match self {
            Self::Outcome(request, _) => Some(request),
            Self::Place(txn) | Self::Offer(txn) => Some(txn.request),
            Self::Verdict(_) | Self::Turn(_) | Self::Passage(..) | Self::Ending(_) => None,
        }
    }
}

/// A request for a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// Shared by all its copies.
    pub id: RequestId,
    /// What it does.
    pub action: Action,
    /// What it depends on. A plain append depends on nothing.
    pub basis: Option<Basis>,
    /// Present when it belongs to a transaction.
    pub part: Option<Part>,
    /// The time of the newest commit that its writer had made or read. It is dated later (R9).
    #[serde(default)]
    pub after: Time,
    /// What its writer knows. It is refused if its table needs more.
    #[serde(default)]
    pub features: Features,
    /// For a part: the one that its coordinator sent to this table just before, if that had no answer
    /// yet. It is only advice on their order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<TxnId>,
    /// For a part: whether a brief [`Ticket`] will do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_brief: bool,
}

impl Write {
    /// Whether it changes rows by itself, and so waits for transactions that have read its table (R8).
    pub fn awaits_readers(&self) -> bool {
        self.part.is_none()
            && matches!(&self.action, Action::Change(it) if !it.operation.keeps_rows())
    }

    /// Whether it is such a transaction's part.
    pub fn only_reads(&self) -> bool {
        matches!(self.action, Action::Nothing)
            && self.part.as_ref().is_some_and(|part| part.tables.len() > 1)
    }

    /// Whether it is a part that will float in a table where parts do.
    pub fn will_float(&self) -> bool {
        self.part.as_ref().is_some_and(|part| part.floats_in.is_some())
            && self.basis.is_none()
            && matches!(&self.action, Action::Change(it) if it.is_blind() && !it.redefines())
    }

    /// A write by this release that depends on nothing and belongs to no transaction.
    pub fn new(id: RequestId, action: Action) -> Self {
        Self {
            id,
            action,
            basis: None,
            part: None,
            after: Time::default(),
            features: Features::ALL,
            follows: None,
            is_brief: false,
        }
    }

    /// Its transaction, if it is a part.
    pub fn txn(&self) -> Option<TxnId> {
        self.part.as_ref().map(|part| TxnId { request: self.id, attempt: part.attempt })
    }
}

/// What a write saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Basis {
    /// The write has no conflict with any commit up to this one.
    pub version: Version,
    /// The rows that it read, if it is serializable.
    pub read: Option<Filter>,
    /// What that read took from the table besides its rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Box<Seen>>,
}

/// A part with no known verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Undecided {
    /// Its transaction.
    pub txn: TxnId,
    /// Its [`Part::since`].
    pub since: Position,
}

/// Proof that a part is saved, with what its verdict must respect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The saved part's [`Part::since`], which another copy may have chosen.
    pub since: Position,
    /// The undecided parts ahead of it (R5). A brief ticket has only the last of them, and then its own.
    pub ahead: Vec<Undecided>,
    /// The latest time known among the commits ahead of it (R8), or its own if later (R9).
    pub time: Time,
    /// How many of those have no time yet. A brief ticket counts only from the last undecided part.
    pub untimed: u32,
    /// If its log has ever opened a part: a position by which all had landed that goes ahead (R21).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<Position>,
    /// If it floats: how far its table had landed. That stands in for `untimed` (R26).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub landed: Option<Landed>,
}

/// A committer's reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// It is saved. This is its commit, or the one before it if it takes no version.
    /// A rename gets that mark with its own time.
    Saved(Mark),
    /// It will never be saved.
    Refused(Refusal),
    /// The part is saved and waits for a verdict.
    Placed(Ticket),
    /// The same of a floating part. An older coordinator would misuse its ticket, and cannot decode this.
    Afloat(Ticket),
    /// The part is saved and open, in a table that gains about so many commits a second.
    Open(u32),
    /// This copy of the part came without the bytes of its files, and had no effect.
    Hollow,
    /// Attempts up to this one are aborted, and a later one may be made.
    Aborted(u32),
    /// The transaction's verdict.
    Decided(Verdict),
    /// The verdicts of a table's parts, some of which may only say that they will come later.
    Passed(Vec<Verdict>),
    /// The brief proposal names a part that was not committed. Propose again, with whole tickets.
    Unvouched,
    /// How the transaction ended. None if its writer must coordinate it, and find out.
    Coordinated(Option<Ending>),
    /// It can no longer be saved, but the log's state no longer says whether it was.
    Forgotten,
}

impl Answer {
    /// Its ticket, if it is that of a part which waits for a verdict.
    pub fn ticket(&self) -> Option<&Ticket> {
        if let Self::Placed(ticket) | Self::Afloat(ticket) = self { Some(ticket) } else { None }
    }
}
