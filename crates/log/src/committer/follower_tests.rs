use std::sync::Arc;

use ledgerline_bucket::{Env, Memory, Policy};
use ledgerline_format::{Action, Part, Ruling, TableId, TxnId, Verdict, Write};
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
    let write = Write { id: txn.request, action: Action::Nothing, basis: None, part };
    let mut placed = committer.ask(Request::Write(write));
    committer.step();
    while placed.try_recv().is_err() {
        let event = futures::StreamExt::next(&mut committer.work).await.unwrap();
        committer.handle(event);
        committer.step();
    }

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
    let write = Write { id, action: Action::Nothing, basis: None, part: None };
    let mut saved = committer.ask(Request::Write(write));
    committer.step();
    while saved.try_recv().is_err() {
        let event = futures::StreamExt::next(&mut committer.work).await.unwrap();
        committer.handle(event);
        committer.step();
    }

    committer.sweeper.start(0);
    committer.show_board(1, Vec::new());
    assert!(committer.leads() && committer.is_following());
    let under_way = committer.work.len();
    committer.sweep_if_due();
    assert_eq!(committer.work.len(), under_way, "it probed its lanes");
}
