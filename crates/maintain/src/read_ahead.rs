//! Following a log in a task of its own, so that commits are fetched while earlier ones are worked on.

use std::sync::Arc;

use ledgerline::{Error, Result};
use ledgerline_data::Task;
use ledgerline_format::Commit;
use ledgerline_log::Follower;
use ledgerline_manifest::inline_set_bytes;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// About how much it holds, beside the run that waits for room.
const MOST_BYTES: u64 = 32 << 20;
/// About what the description of a commit or of a file takes.
const ENTRY_BYTES: u64 = 1 << 10;

type Run = (Result<Vec<Commit>>, OwnedSemaphorePermit);

/// It reads nothing until it is first asked, and rests once nobody has taken a run that was empty.
#[derive(Debug)]
pub struct ReadAhead {
    follower: Option<Follower>,
    reading: Option<(UnboundedReceiver<Run>, Task<()>)>,
}

impl ReadAhead {
    pub fn new(follower: Follower) -> Self {
        Self { follower: Some(follower), reading: None }
    }

    /// All the commits that have come, or none if a second or so brings none. Cutting it short loses none.
    pub async fn next(&mut self) -> Result<Vec<Commit>> {
        self.reading = self.reading.take().or_else(|| self.follower.take().map(read));
        let (mut runs, mut commits) = (Vec::new(), Vec::new());
        if let Some((received, _)) = &mut self.reading {
            received.recv_many(&mut runs, usize::MAX).await;
        }
        if runs.is_empty() {
            return Err(Error::Unavailable("the log is no longer being followed".to_owned()));
        }
        for (run, _) in runs {
            commits.append(&mut run?);
        }
        Ok(commits)
    }
}

/// It ends with its first error.
fn read(mut follower: Follower) -> (UnboundedReceiver<Run>, Task<()>) {
    let (sender, received) = unbounded_channel();
    let room = Arc::new(Semaphore::new(MOST_BYTES as usize));
    let task = Task::spawn(async move {
        loop {
            let run = follower.next().await;
            let bytes = match &run {
                Ok(commits) if !commits.is_empty() => commits.iter().map(bytes_of).sum(),
                _ => MOST_BYTES,
            };
            let held = room.clone().acquire_many_owned(bytes.min(MOST_BYTES) as u32).await;
            let is_last = run.is_err();
            if !held.is_ok_and(|held| sender.send((run, held)).is_ok()) || is_last {
                return Ok(());
            }
            drop(room.acquire().await);
        }
    });
    (received, task)
}

/// With the keys that will be fetched for it.
fn bytes_of(Commit { change, .. }: &Commit) -> u64 {
    let stored = change.by_key.iter().filter(|it| !it.keys.files().is_empty());
    let fetched = stored.map(|it| it.count.min(MOST_BYTES) * size_of::<u128>() as u64).sum::<u64>();
    let held = change.enclosed_bytes() + inline_set_bytes(change).sum::<usize>() as u64;
    (change.listed() as u64 + 1) * ENTRY_BYTES + held + fetched
}
