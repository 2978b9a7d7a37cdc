//! Sees an upload move after it has been handed to its socket.
//!
//! A socket's buffer takes megabytes, which on a slow link are minutes in which the HTTP client has
//! nothing to report. It does not give out its sockets, but Linux shows what each has yet to send.
//! Elsewhere, and behind a proxy, nothing is seen.

use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::net::TcpStream;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::sleep;

use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The bytes that sockets have yet to deliver.
type Queues = BTreeMap<RawFd, usize>;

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
        let among = candidates.as_ref().map(|known| known.keys().copied().collect());
        let look = tokio::task::spawn_blocking(move || queues(port, among));
        let queues = look.await.unwrap_or_default();
        if let Some(before) = &candidates {
            let sent = queues.iter().map(|(socket, left)| before[socket].saturating_sub(*left));
            sent.max().into_iter().filter(|sent| *sent > 0).for_each(|sent| progress.note(sent));
        }
        candidates = Some(queues);
    }
}

/// Those that have a queue, of some sockets or else of all this process's connections to `port`.
///
/// Each is asked for itself. The kernel's table of all sockets takes seconds to read on a busy
/// machine, and skips some when others come and go.
fn queues(port: u16, among: Option<Vec<RawFd>>) -> Queues {
    let descriptors = among.unwrap_or_else(|| {
        let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
    });
    descriptors.into_iter().filter_map(|socket| Some((socket, queue(socket, port)?))).collect()
}

#[allow(unsafe_code, reason = "the HTTP client does not lend its sockets")]
fn queue(socket: RawFd, port: u16) -> Option<usize> {
    // SAFETY: it is never closed, and only asked about. If its owner has closed it, or its number
    // now means another file, the question fails or gets an answer that does no harm.
    let peer = ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(socket) }).peer_addr();
    peer.ok().filter(|peer| peer.port() == port)?;
    let mut left: libc::c_int = 0;
    // SAFETY: this request writes one `int`, whatever it is made of.
    let status = unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut left) };
    usize::try_from(left).ok().filter(|left| status == 0 && *left > 0)
}
