//! Closing times for readers that may not write (R14).
//!
//! Such a reader can show no right to write. So it gets only an empty record, dated by the committer's own
//! clock, and is told nothing of the log. However many ask, each log is closed at most once a second,
//! and only so many logs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Cause;
use ledgerline_commit::Writer;
use ledgerline_format::{Error, LogId, Result, Time};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::Reply;
use crate::reads::Reads;

/// A log keeps its place for at least this long.
pub const REST: Duration = Duration::from_secs(1);
const PLACES: usize = 64;

#[derive(Debug, Default)]
pub struct Closer {
    places: Arc<Mutex<BTreeSet<LogId>>>,
}

impl Closer {
    pub async fn close(
        &self,
        writer: &Writer,
        reads: &Arc<Reads>,
        log: LogId,
        time: Time,
    ) -> Reply {
        if !self.take_place(log) {
            return Reply::Busy;
        }
        let place = scopeguard::guard(self.places.clone(), move |places| {
            places.lock().remove(&log);
        });
        let (writer, reads) = (writer.clone(), reads.clone());
        let (tell, told) = oneshot::channel();
        // A task of its own, so that a caller frees no place by hanging up.
        tokio::spawn(async move {
            let work = async { drop(tell.send(close_if_known(&writer, &reads, log, time).await)) };
            tokio::join!(Cause::Readers.scope(work), sleep(REST));
            drop(place);
        });
        match told.await {
            Ok(Ok(true)) => Reply::Ready,
            Ok(Err(Error::Unavailable(_))) | Err(_) => Reply::Busy,
            Ok(_) => Reply::Failed("that time cannot be closed".to_owned()),
        }
    }

    fn take_place(&self, log: LogId) -> bool {
        let mut places = self.places.lock();
        places.len() < PLACES && places.insert(log)
    }
}

/// Opens no log for an id that was made up.
async fn close_if_known(writer: &Writer, reads: &Reads, log: LogId, time: Time) -> Result<bool> {
    let LogId::Table(table) = log else { return writer.close_log(log, time).await };
    Ok(reads.knows(table).await? && writer.close_log(log, time).await?)
}
