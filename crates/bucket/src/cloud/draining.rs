//! Sees an upload move after it has been handed to its socket.
//!
//! A socket's buffer takes megabytes, which on a slow link are minutes in which the HTTP client has
//! nothing to report. It does not give out its sockets, but Linux shows what each has yet to send.
//! Elsewhere, and behind a proxy, nothing is seen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::sleep;

use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The bytes that sockets have yet to deliver, by their inodes.
type Queues = BTreeMap<u64, usize>;

/// Reports progress for an upload to `port`, of which `handed` bytes have gone to its socket. Never ends.
///
/// Which socket is not known. But it has had a queue ever since the last of those bytes, and the
/// sockets of other requests soon have none.
pub async fn watch(port: u16, handed: &AtomicUsize, progress: &Progress) -> ! {
    let (mut seen, mut candidates) = (0, Some(Queues::new()));
    loop {
        sleep(LOOK_EVERY).await;
        if std::mem::replace(&mut seen, handed.load(Ordering::Relaxed)) != seen {
            candidates = None;
            continue;
        }
        if candidates.as_ref().is_some_and(Queues::is_empty) {
            continue;
        }
        let is_first = candidates.is_none();
        let look = tokio::task::spawn_blocking(move || queues(port, is_first));
        let mut queues = look.await.unwrap_or_default();
        if let Some(before) = &candidates {
            queues.retain(|socket, _| before.contains_key(socket));
            let sent = queues.iter().map(|(socket, left)| before[socket].saturating_sub(*left));
            sent.max().into_iter().filter(|sent| *sent > 0).for_each(|sent| progress.note(sent));
        }
        candidates = Some(queues);
    }
}

/// Those of the machine's connections to `port` that have a queue, or only this process's.
fn queues(port: u16, only_ours: bool) -> Queues {
    let tables = ["tcp", "tcp6"].map(|name| std::fs::read_to_string(format!("/proc/net/{name}")));
    let lines = tables.iter().flatten().flat_map(|table| table.lines());
    let mut queues = Queues::from_iter(lines.filter_map(|line| queue(line, port)));
    if only_ours && !queues.is_empty() {
        let ours = our_sockets();
        queues.retain(|socket, _| ours.contains(socket));
    }
    queues
}

fn queue(line: &str, port: u16) -> Option<(u64, usize)> {
    let fields = Vec::from_iter(line.split_whitespace());
    let [_, _, remote, _, lengths, _, _, _, _, inode, ..] = fields[..] else { return None };
    let is_to_port = u16::from_str_radix(remote.split_once(':')?.1, 16).ok()? == port;
    let left = usize::from_str_radix(lengths.split_once(':')?.0, 16).ok()?;
    (is_to_port && left > 0).then_some((inode.parse().ok()?, left))
}

fn our_sockets() -> BTreeSet<u64> {
    let socket = |entry: std::fs::DirEntry| {
        let target = entry.path().read_link().ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(socket).collect()
}
