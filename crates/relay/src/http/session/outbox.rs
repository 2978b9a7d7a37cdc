//! The frames that wait to be written to a socket.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// Frames are joined into writes of up to this many bytes.
const WRITE_BYTES: usize = 64 << 10;
const GATHER_FOR: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    has_frames: Notify,
    has_written: Notify,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Bytes>,
    /// Theirs, and those of the write under way.
    bytes: usize,
}

impl Outbox {
    /// A sign of life goes ahead of the others, so that a full link does not pass for a dead one.
    pub fn push(&self, frame: Bytes, is_sign_of_life: bool) {
        let mut queue = self.queue.lock();
        let was_idle = queue.bytes == 0;
        queue.bytes += frame.len();
        if is_sign_of_life {
            queue.frames.push_front(frame)
        } else {
            queue.frames.push_back(frame)
        }
        drop(queue);
        if was_idle {
            self.has_frames.notify_one();
        }
    }

    /// Waits until no more than so many bytes are unwritten.
    pub async fn drain_to(&self, bytes: usize) {
        loop {
            let has_written = self.has_written.notified();
            if self.queue.lock().bytes <= bytes {
                return;
            }
            has_written.await;
        }
    }

    /// Writes `opening`, and then frames for as long as the socket takes them. While
    /// `is_crowded`, it lets them gather, since each write wakes threads at both ends.
    pub async fn write_to(
        &self,
        mut socket: impl AsyncWrite + Unpin,
        mut opening: Vec<u8>,
        is_crowded: impl Fn() -> bool,
    ) -> io::Result<Infallible> {
        loop {
            let uncounted = opening.len();
            let bytes = self.next_write(std::mem::take(&mut opening));
            if bytes.is_empty() {
                self.has_frames.notified().await;
                continue;
            }
            socket.write_all(&bytes).await?;
            self.queue.lock().bytes -= bytes.len() - uncounted;
            self.has_written.notify_waiters();
            if is_crowded() && self.queue.lock().bytes < WRITE_BYTES / 2 {
                tokio::time::sleep(GATHER_FOR).await;
            }
        }
    }

    fn next_write(&self, mut joined: Vec<u8>) -> Bytes {
        let frames = &mut self.queue.lock().frames;
        if joined.is_empty() && (frames.len() < 2 || frames[0].len() > WRITE_BYTES / 2) {
            return frames.pop_front().unwrap_or_default();
        }
        while let Some(frame) = frames.pop_front_if(|it| joined.len() + it.len() <= WRITE_BYTES) {
            joined.extend_from_slice(&frame);
        }
        joined.into()
    }
}
