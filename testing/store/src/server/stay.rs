//! Keeping a connection's task on its thread while it only wakes itself.
//!
//! hyper hands each piece of a body to its handler through a channel, though both are one task. tokio
//! takes that for a yield, and wakes another thread to steal the task. See `journal/store-requests.md`.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// After so many polls in a row, other tasks get their turn.
const MOST_POLLS: usize = 32;

const WAITING: u8 = 0;
const POLLED: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, SeqCst) == WAITING {
            self.task.wake();
        }
    }
}

/// Runs a future, and polls it again at once if it was woken while it was being polled.
pub async fn staying<T>(future: impl Future<Output = T>) -> T {
    let (alarm, mut future) = (Arc::<Alarm>::default(), pin!(future));
    let waker = Waker::from(alarm.clone());
    poll_fn(|task| {
        alarm.task.register(task.waker());
        for _ in 0..MOST_POLLS {
            alarm.state.store(POLLED, SeqCst);
            let polled = future.as_mut().poll(&mut Context::from_waker(&waker));
            if polled.is_ready()
                || alarm.state.compare_exchange(POLLED, WAITING, SeqCst, SeqCst).is_ok()
            {
                return polled;
            }
        }
        task.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Count(AtomicU8);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn a_task_hears_of_every_wake_from_outside_and_of_few_from_itself() {
        let (mut left, (sender, mut receiver)) =
            (MOST_POLLS + 5, tokio::sync::mpsc::unbounded_channel());
        let mut future = pin!(staying(poll_fn(|cx| match left.checked_sub(1) {
            Some(fewer) => {
                left = fewer;
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            None => receiver.poll_recv(cx),
        })));
        let wakes = Arc::<Count>::default();
        let mut poll = || future.as_mut().poll(&mut Context::from_waker(&wakes.clone().into()));
        assert!(poll().is_pending() && poll().is_pending());
        assert_eq!(wakes.0.load(SeqCst), 1);
        sender.send(7).unwrap();
        assert_eq!((wakes.0.load(SeqCst), poll()), (2, Poll::Ready(Some(7))));
    }
}
