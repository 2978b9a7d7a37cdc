//! Reading logs. Nothing here writes, lists or waits for a writer.

mod floors;
mod head;
mod labels;
mod locate;
mod names;
mod pinned;
mod replay;
mod verdicts;
mod view;

use ledgerline_format::Error;

pub use floors::Floors;
pub(crate) use head::Depth;
pub use head::Head;
pub(crate) use names::Description;
pub use replay::{Replay, Run};
pub use view::{Cut, Target, View};

pub(crate) fn dropped() -> Error {
    Error::NotFound("the table was dropped".to_owned())
}

pub(crate) fn trimmed() -> Error {
    Error::Expired("that part of the history has expired".to_owned())
}
