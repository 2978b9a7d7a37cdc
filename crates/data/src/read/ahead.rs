//! How many row groups are fetched before their turn.
//!
//! Every reader fetches a few small ones. An eager one that keeps waiting for the bucket goes further,
//! on a budget of bytes that all in the process share. None ever waits for that budget.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};

use futures::stream::{self, Stream, StreamExt};
use ledgerline_format::Result;

use super::{EARLY_BYTES, Group, Material, Reader};
use crate::work::{Task, parallelism};

/// The budget is so much for each thread that decodes, within the limit below.
const BYTES_A_THREAD: u64 = 32 << 20;
const MOST_BYTES: u64 = 256 << 20;
/// A row group counts for at least this, which bounds the requests too.
const LEAST_CHARGE: u64 = 2 << 20;

static SPENT: AtomicU64 = AtomicU64::new(0);

/// A part of the budget, which is given back when this is dropped.
struct Charge(u64);

impl Charge {
    fn of(bytes: u64) -> Option<Self> {
        let (bytes, all) = (bytes.max(LEAST_CHARGE), parallelism() as u64 * BYTES_A_THREAD);
        let more = |spent: u64| spent.checked_add(bytes).filter(|it| *it <= all.min(MOST_BYTES));
        SPENT.fetch_update(Relaxed, Relaxed, more).ok().map(|_| Self(bytes))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        SPENT.fetch_sub(self.0, Relaxed);
    }
}

impl Reader {
    /// Fetches further ahead while the bucket keeps it waiting. For a caller with no plan of its own
    /// for its memory.
    pub fn eager(self) -> Self {
        Self { is_eager: true, ..self }
    }
}

/// Each row group with what was fetched for it, in order. At least `least` are under way.
pub(super) fn fetch_ahead(
    groups: impl Stream<Item = Result<Group>> + Send + 'static,
    least: usize,
) -> impl Stream<Item = Result<Option<(Group, Material)>>> + Send {
    let (mut groups, mut started) = (Box::pin(groups.peekable()), VecDeque::new());
    let (mut depth, mut given, mut has_waited) = (least, 0, false);
    stream::poll_fn(move |context| {
        while started.len() < depth
            && let Poll::Ready(Some(next)) = groups.as_mut().poll_peek(context)
        {
            let is_further = started.len() >= least;
            let bytes = next.as_ref().ok().filter(|it| it.open.reader.is_eager).map(Group::bytes);
            let charge = bytes.filter(|it| is_further || *it > EARLY_BYTES).and_then(Charge::of);
            if is_further && charge.is_none() {
                break;
            }
            let Poll::Ready(Some(group)) = groups.poll_next_unpin(context) else { break };
            let most_bytes = charge.as_ref().map_or(0, |it| it.0).max(EARLY_BYTES);
            let fetch = Task::spawn(async move { group?.fetch_early(most_bytes).await });
            started.push_back((fetch, charge));
        }
        let Some((oldest, _)) = started.front_mut() else {
            let is_more = ready!(groups.as_mut().poll_peek(context)).is_some();
            if is_more {
                context.waker().wake_by_ref();
            }
            return if is_more { Poll::Pending } else { Poll::Ready(None) };
        };
        let Poll::Ready(fetched) = Pin::new(oldest).poll(context) else {
            has_waited = true;
            return Poll::Pending;
        };
        started.pop_front();
        given += 1;
        // A caller who wants only the first rows has stopped by now.
        if std::mem::take(&mut has_waited) && given > least / 2 {
            depth = depth.saturating_mul(2);
        }
        Poll::Ready(Some(fetched))
    })
}

impl Group {
    /// The most that reading it may fetch.
    fn bytes(&self) -> u64 {
        let footer = &self.open.footer;
        footer.chunks(self.index, &self.open.roots).map_or(0, |it| footer.bytes_to_fetch(&it))
    }
}
