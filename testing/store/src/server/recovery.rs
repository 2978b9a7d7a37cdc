//! What a node does when its storage fails as a whole. It starts its process afresh, since
//! neither engine can be trusted after a failed write.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use rustix::io::Errno;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::space::reserve_bytes;
use crate::ballast::Ballast;
use crate::error::is_disk_fault;
use crate::map::{Map, NodeId, ShardId};
use crate::peer::{Dialer, Greeting, Peers, Request, Response};
use crate::replica::{Mark, remains};
use crate::{Error, Result, disk};

const MARKER: &str = "suspect";
/// With less than this free, a failed write is put down to a full disk.
const ROOM_TO_START_BYTES: u64 = 16 << 20;
/// A folder is not given up for reads that fail for less than this.
const PASSING_FAULT: Duration = Duration::from_secs(5);

/// Returns only if the error is one that a restart cannot cure.
pub async fn restart(folder: &Path, reserve_mib: Option<u32>, error: Error) -> Result<()> {
    let is_storage = matches!(error, Error::Objects(_) | Error::Log(_));
    let is_io = is_storage || matches!(error, Error::Io(_));
    let is_refused_by_disk =
        matches!(&error, Error::Io(error) if Errno::from_io_error(error) == Some(Errno::IO));
    let data = folder.join("data");
    let is_full = || Ok::<_, Error>(disk::space(folder)?.0 < ROOM_TO_START_BYTES);
    // What is set aside keeps its room, so without this it is better to wait for the fault to pass.
    let has_room_for_copy = || {
        let (free, total) = disk::space(folder)?;
        let room = free.saturating_sub(reserve_bytes(reserve_mib, total));
        Ok::<_, Error>(room > bytes_under(&data) / 4 * 5)
    };
    if is_full()? {
        tracing::error!(%error, "the disk is full; waiting for room");
        Ballast::new(folder).give_up();
        while is_full()? {
            sleep(Duration::from_millis(200)).await;
        }
    } else if error.is_corruption() {
        tracing::error!(%error, "the data folder is damaged");
        std::fs::write(folder.join(MARKER), error.to_string())?;
    } else if is_io && has_room_for_copy()? && has_bad_sector(&data) {
        tracing::error!(%error, "the data folder cannot be read");
        sleep(PASSING_FAULT).await;
        if has_bad_sector(&data) {
            tracing::error!(%error, "the data folder is damaged");
            std::fs::write(folder.join(MARKER), error.to_string())?;
        }
    } else if is_storage || is_refused_by_disk || is_io && has_bad_sector(&data) {
        tracing::error!(%error, "the disk failed; trying again");
        sleep(Duration::from_secs(1)).await;
    } else {
        return Err(error);
    }
    // If the executable is Python, it finds its virtual environment by the first word.
    let mut words = std::env::args_os();
    let mut again = std::process::Command::new(std::env::current_exe()?);
    Err(again.arg0(words.next().unwrap_or_default()).args(words).exec().into())
}

fn bytes_under(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map_while(Result::ok).map(|it| bytes_under(&it.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// Whether the disk refuses to read some file or folder. No restart would cure that.
fn has_bad_sector(path: &Path) -> bool {
    let search = || {
        if !path.metadata()?.is_dir() {
            return std::io::copy(&mut std::fs::File::open(path)?, &mut std::io::sink())
                .map(|_| false);
        }
        std::fs::read_dir(path)?
            .try_fold(false, |found, entry| Ok(found || has_bad_sector(&entry?.path())))
    };
    search().unwrap_or_else(|error| is_disk_fault(&error))
}

/// Gives up a damaged folder's data, but only while the other nodes can do without it. Otherwise
/// the data gets another try.
pub async fn set_aside_if_damaged(
    folder: &Path,
    own: NodeId,
    map: &Map,
    dialer: &Dialer,
) -> Result<()> {
    let Ok(why) = std::fs::read_to_string(folder.join(MARKER)) else { return Ok(()) };
    let committed = remains::committed(folder, map.founding.shards);
    let map = watch::Sender::new(map.clone());
    let peers = Peers::new(map.subscribe(), dialer.clone());
    let inquiry = Inquiry { own, peers, map, committed };
    let spared = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            if inquiry.can_be_spared().await {
                return;
            }
        }
    };
    if timeout(Duration::from_secs(10), spared).await.is_ok() {
        tracing::warn!(why, "setting the data aside, to copy it afresh from the other nodes");
        disk::set_aside(folder)?;
    }
    Ok(std::fs::remove_file(folder.join(MARKER))?)
}

/// Asks what the others hold, and not whether they serve: if they have just started, they wait for us.
struct Inquiry {
    own: NodeId,
    peers: Peers,
    map: watch::Sender<Map>,
    /// By shard, as far as the damaged folder tells.
    committed: Vec<Mark>,
}

impl Inquiry {
    async fn can_be_spared(&self) -> bool {
        // Our own map may be as damaged as the rest.
        let others: Vec<_> = self.map.borrow().addresses.keys().copied().collect();
        let others = others.into_iter().filter(|node| *node != self.own);
        let mut is_informed = false;
        for hello in
            join_all(others.map(|node| self.call(node, Request::Hello { digest: 0 }))).await
        {
            if let Some(Response::Hello(Greeting { map: Some(theirs), .. })) = hello {
                self.map.send_modify(|map| map.merge(*theirs));
                is_informed = true;
            }
        }
        let shards = self.map.borrow().shards_on(self.own);
        let held = join_all(shards.into_iter().map(|shard| self.is_held_by_others(shard)));
        is_informed && held.await.into_iter().all(|is_held| is_held)
    }

    /// Whatever a majority acknowledged is then on one of them.
    async fn is_held_by_others(&self, shard: ShardId) -> bool {
        let voters = self.map.borrow().members(shard).voters;
        let ask = async |node| match self
            .call(node, Request::Standing { shard, asker: self.own })
            .await
        {
            Some(Response::Standing(it)) if it.last.has_past() && !it.damaged => Some(it),
            _ => None,
        };
        let answers = join_all(voters.into_iter().filter(|node| *node != self.own).map(ask)).await;
        let Some(answers) = answers.into_iter().collect::<Option<Vec<_>>>() else { return false };
        let best = answers.iter().map(|answer| answer.last).max();
        // If they lack what we know to be committed, one of them has an old disk.
        let best = best.filter(|best| Some(best) >= self.committed.get(shard as usize));
        best.is_some_and(|best| answers.iter().all(|answer| answer.committed <= best.index))
    }

    async fn call(&self, node: NodeId, request: Request) -> Option<Response> {
        timeout(Duration::from_secs(2), self.peers.call(node, request)).await.ok().flatten()
    }
}
