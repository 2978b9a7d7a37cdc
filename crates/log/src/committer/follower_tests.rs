use std::sync::Arc;

use ledgerline_bucket::{Env, Memory, Policy};
use ledgerline_format::{Action, PROMISE, Part, Ruling, TableId, Time, TxnId, Verdict, Write};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::*;
use crate::committer::Delivery;
use crate::{Logs, Options};

const TABLE: TableId = TableId(1);

async fn committer() -> Committer {
    let env = Env::simulated(1, Instant::now());
    let objects = Objects::new(Arc::new(Memory::new(env.clone())), env, Policy::default());
    objects.prepare_to_write().await.unwrap();
    let logs = Logs::new(objects, Options::default());
    Committer::new(logs.clone(), logs.log(TABLE))
}

impl Committer {
    fn new_txn(&self) -> TxnId {
        TxnId { request: self.logs.0.clients.begin(self.logs.objects()), attempt: 0 }
    }

    fn ask(&mut self, request: Request) -> oneshot::Receiver<Result<Answer>> {
        let (reply, answer) = oneshot::channel();
        self.enter(Waiter::new(request, Some((reply, Delivery::default()))));
        answer
    }

    async fn settle(&mut self, request: Request) {
        let mut answer = self.ask(request);
        self.step();
        while answer.try_recv().is_err() {
            let event = futures::StreamExt::next(&mut self.work).await.unwrap();
            self.handle(event);
            self.step();
        }
    }

    async fn run_for(&mut self, span: Duration) {
        let end = Instant::now() + span;
        while Instant::now() < end {
            self.step();
            let tick = Duration::from_millis(5);
            match timeout(tick, futures::StreamExt::next(&mut self.work)).await {
                Ok(Some(event)) => self.handle(event),
                _ => sleep(tick).await,
            }
        }
    }

    fn nothing(&self) -> Request {
        let id = self.new_txn().request;
        Request::Write(Write {
            id,
            action: Action::Nothing,
            basis: None,
            part: None,
            after: Time::default(),
        })
    }

    async fn stored_board(&self) -> Board {
        let key = layout::board(TABLE.into());
        self.log.objects.read(&key, Haste::Idle).await.unwrap().unwrap()
    }

    fn ask_after_abort(&mut self, txn: TxnId) -> oneshot::Receiver<Result<Answer>> {
        let verdict = Verdict { txn, position: 1, ruling: Ruling::Abort };
        self.ask(Request::Outcome(txn, Some(verdict)))
    }

    fn show_board(&mut self, position: Position, answers: Vec<(Question, Answer)>) {
        let time = self.logs.objects().now();
        let board = Board { position, number: 1, time, sweeping: 16, lanes: Vec::new(), answers };
        self.looked(Looked(Instant::now(), Ok(Some(board))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_forgets_old_verdicts() {
    let mut committer = committer().await;
    for second in 1..=1000 {
        let txn = committer.new_txn();
        let mut answer = committer.ask_after_abort(txn);
        let question = Question::Outcome(txn.request, Some(0));
        committer.show_board(second, vec![(question, Answer::Aborted(0))]);
        committer.step();
        assert!(answer.try_recv().is_ok() && committer.is_following());
        sleep(Duration::from_secs(1)).await;
    }
    let kept = committer.parts.remembered();
    assert!(kept <= 20, "{kept} verdicts");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_saw_a_board_late_still_notes_its_verdicts_and_closes() {
    let mut committer = committer().await;
    let txn = committer.new_txn();
    let part = Some(Part { attempt: 0, since: 0, tables: [TABLE].into() });
    let write = Write {
        id: txn.request,
        action: Action::Nothing,
        basis: None,
        part,
        after: Time::default(),
    };
    committer.settle(Request::Write(write)).await;

    // A look that began before it won ends only now.
    committer.show_board(1, Vec::new());
    sleep(Duration::from_millis(1)).await;
    let _outcome = committer.ask_after_abort(txn);
    committer.step();
    assert!(committer.owes_notes());

    committer.logs.0.closing.cancel();
    let (_door, arrivals) = mpsc::unbounded_channel();
    assert!(timeout(Duration::from_secs(600), committer.run(arrivals)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_sweeper_that_follows_takes_no_posts() {
    let mut committer = committer().await;
    let id = committer.new_txn().request;
    let write =
        Write { id, action: Action::Nothing, basis: None, part: None, after: Time::default() };
    committer.settle(Request::Write(write)).await;

    committer.sweeper.start(0);
    committer.show_board(1, Vec::new());
    assert!(committer.leads() && committer.is_following());
    let under_way = committer.work.len();
    committer.sweep_if_due();
    assert_eq!(committer.work.len(), under_way, "it probed its lanes");
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_look_hangs_does_not_turn_on_its_sweeper() {
    let mut committer = committer().await;
    let _answer = committer.ask_after_abort(committer.new_txn());
    committer.show_board(1, Vec::new());
    sleep(PROMISE * 2).await;
    assert!(committer.is_following());

    // But one that wakes to so old a board does not count on it.
    committer.follower.woke();
    assert!(!committer.is_following());
}

#[tokio::test(start_paused = true)]
async fn a_board_that_the_one_before_may_have_hidden_is_written_again() {
    let mut committer = committer().await;
    let id = committer.new_txn().request;
    committer
        .settle(Request::Write(Write {
            id,
            action: Action::Nothing,
            basis: None,
            part: None,
            after: Time::default(),
        }))
        .await;

    committer.sweeper.start(0);
    let beat = committer.tactics.beat();
    let mut writes_board_after = async |span, has_news: bool| {
        sleep(span).await;
        if has_news {
            committer.notices.add(Question::Outcome(id, None), Answer::Forgotten);
        }
        let before = committer.work.len();
        committer.publish_if_due();
        let wrote = committer.work.len() > before;
        if wrote {
            committer.notices.published();
        }
        wrote
    };
    assert!(writes_board_after(beat, true).await && writes_board_after(beat, true).await);
    assert!(writes_board_after(beat * 4, false).await);
    assert!(!writes_board_after(beat * 4, false).await);
}

#[tokio::test(start_paused = true)]
async fn a_follower_carries_on_for_a_busy_sweeper_that_closes_but_not_for_an_idle_one() {
    for (lanes, inherited) in [(256, 256), (16, 0)] {
        let mut committer = committer().await;
        let _answer = committer.ask_after_abort(committer.new_txn());
        let time = committer.logs.objects().now();
        for (position, sweeping) in [(1, lanes), (2, 0)] {
            committer.take_answers(Board { position, time, sweeping, ..Board::default() });
        }
        assert_eq!(committer.sweeper.width(), inherited);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweeper_is_not_taken_for_dead_when_the_whole_store_slows_down() {
    let mut committer = committer().await;
    committer.show_board(1, Vec::new());
    let slow = beat(committer.logs.objects()) * 5;
    for _ in 0..6 {
        let began = Instant::now();
        sleep(slow).await;
        committer.looked(Looked(began, Ok(None)));
    }
    assert!(committer.is_following());
}

#[tokio::test(start_paused = true)]
async fn a_sweeper_that_is_displaced_does_not_say_that_nobody_sweeps() {
    let mut committer = committer().await;
    committer.sweeper.start(NARROWEST);
    committer.settle(committer.nothing()).await;
    committer.run_for(Duration::from_millis(50)).await;
    committer.show_board(100, Vec::new());
    committer.run_for(Duration::from_millis(200)).await;
    assert_eq!(committer.stored_board().await.sweeping, NARROWEST);
}

#[tokio::test(start_paused = true)]
async fn a_resignation_outlasts_a_late_copy_of_the_board_before_it() {
    let mut committer = committer().await;
    committer.sweeper.start(NARROWEST);
    committer.settle(committer.nothing()).await;
    committer.run_for(Duration::from_millis(30)).await;
    let promise = committer.stored_board().await;
    assert_eq!(promise.sweeping, NARROWEST);

    committer.sweeper.stop();
    committer.run_for(Duration::from_millis(50)).await;
    assert_eq!(committer.stored_board().await.sweeping, 0);
    let key = layout::board(TABLE.into());
    committer.log.objects.put(&key, codec::encode(&promise), Haste::Idle).await.unwrap();
    committer.run_for(Duration::from_millis(500)).await;
    assert_eq!(committer.stored_board().await.sweeping, 0);
    assert!(committer.is_idle());
}
