//! What a node does when its storage fails as a whole. It starts its process afresh, since
//! neither engine can be trusted after a failed write.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::map::{Map, NodeId};
use crate::peer::{Dialer, Peers, Request, Response};
use crate::{Error, Result, disk};

const MARKER: &str = "suspect";
/// With less than this free, a failed write is put down to a full disk.
const ROOM_TO_START_BYTES: u64 = 16 << 20;

/// Returns only if the error is one that a restart cannot cure.
pub async fn restart(folder: &Path, error: Error) -> Result<()> {
    let is_storage = matches!(error, Error::Objects(_) | Error::Log(_));
    let is_full = || Ok::<_, Error>(disk::space(folder)?.0 < ROOM_TO_START_BYTES);
    if is_full()? {
        tracing::error!(%error, "the disk is full; waiting for room");
        super::space::drop_ballast(folder);
        while is_full()? {
            sleep(Duration::from_millis(200)).await;
        }
    } else if error.is_corruption() {
        tracing::error!(%error, "the data folder is damaged");
        std::fs::write(folder.join(MARKER), error.to_string())?;
    } else if is_storage {
        tracing::error!(%error, "the disk failed; trying again");
        sleep(Duration::from_secs(1)).await;
    } else {
        return Err(error);
    }
    Err(std::process::Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .exec()
        .into())
}

/// Gives up a damaged folder's data, but only while every other copy is whole. Otherwise the
/// data gets another try.
pub async fn set_aside_if_damaged(
    folder: &Path,
    own: NodeId,
    map: &Map,
    dialer: &Dialer,
) -> Result<()> {
    let Ok(why) = std::fs::read_to_string(folder.join(MARKER)) else { return Ok(()) };
    let holders = |shard| map.members(shard).voters.into_iter().filter(|node| *node != own);
    let others: BTreeSet<_> = map.shards_on(own).into_iter().flat_map(holders).collect();
    let peers = Peers::new(watch::channel(map.clone()).1, dialer.clone());
    let all_healthy = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            let answers =
                join_all(others.iter().map(|node| peers.call(*node, Request::Health))).await;
            if others.len() >= 2
                && answers.iter().all(|answer| matches!(answer, Some(Response::Done)))
            {
                return;
            }
        }
    };
    if timeout(Duration::from_secs(10), all_healthy).await.is_ok() {
        tracing::warn!(why, "setting the data aside, to copy it afresh from the other nodes");
        disk::set_aside(folder)?;
    }
    Ok(std::fs::remove_file(folder.join(MARKER))?)
}
