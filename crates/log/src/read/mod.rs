//! Reading logs. Nothing here writes or lists, and only `unplaced` waits for a writer.

mod cut;
mod digests;
mod excerpt;
mod floors;
mod forgotten;
mod head;
mod labels;
mod locate;
mod names;
mod observed;
mod pinned;
mod replay;
mod resolved;
mod snapshot;
mod together;
mod unplaced;
mod verdicts;
mod view;

use ledgerline_bucket::Cause;
use ledgerline_format::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

pub use cut::Cut;
pub use excerpt::Lookup;
pub use floors::Floors;
pub(crate) use forgotten::Searches;
pub(crate) use head::NEAR;
pub use head::{Head, Need};
pub use locate::Limit;
pub use names::{Description, check_name};
pub(crate) use names::{may_be_redescribed, redescribes};
pub use observed::Observed;
pub use replay::{Replay, Run};
pub use resolved::Patience;
pub use view::{Reach, Target, View};

/// How many tables a read of several asks for at once.
const TABLES_AT_ONCE: usize = 64;

pub(crate) fn dropped() -> Error {
    Error::NotFound("the table was dropped".to_owned())
}

/// The error for a part of a log that cleanup has deleted.
pub fn trimmed() -> Error {
    Error::Expired("that part of the history has expired".to_owned())
}

pub(crate) fn stopping() -> Error {
    Error::Unavailable("the process is stopping".to_owned())
}

/// For work that others may be waiting behind, which must go on if its caller stops being polled.
pub(crate) async fn on_own_task<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    AbortOnDropHandle::new(tokio::spawn(Cause::current().scope(work)))
        .await
        .map_err(|_| stopping())?
}

/// A short cut that fails leaves the long way. But if it failed because the bucket or the process
/// is too slow, the long way would only make them slower.
fn short_cut<T>(tried: Result<T>) -> Result<Option<T>> {
    match tried {
        Err(error @ (Error::Unavailable(_) | Error::Expired(_))) => Err(error),
        tried => Ok(tried.ok()),
    }
}
