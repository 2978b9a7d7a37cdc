//! Reading logs. Nothing here writes, lists or waits for a writer.

mod floors;
mod head;
mod names;
mod pinned;
mod replay;
mod verdicts;
mod view;

pub use floors::Floors;
pub use head::Head;
pub(crate) use names::Description;
pub use replay::{Replay, Run};
pub use view::{Cut, Target, View};
