use std::sync::atomic::AtomicBool;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_commit::{Local, Options};
use ledgerline_format::{
    Action, ClientId, Features, Part, Position, Ruling, TableId, Time, TxnId, Verdict, Write,
};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;

use super::*;
use crate::Inbox;

const TABLE: LogId = LogId::Table(TableId(1));

async fn station() -> Station {
    faulty_station().await.0
}

async fn faulty_station() -> (Station, Arc<Faulty>) {
    let env = Env::simulated(1, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let objects = Objects::new(bucket.clone(), env, Policy::default());
    objects.prepare_to_write().await.unwrap();
    let logs = Logs::new(objects, Shape::USUAL);
    let writer = Writer::new(logs, Arc::new(Local), Options::default());
    let (committer, shared) = (Committer::new(&writer, TABLE), Inbox::new(Use::Freely).shared);
    (Station::new(&writer, TABLE, committer, shared), bucket)
}

impl Station {
    fn new_txn(&self) -> TxnId {
        let objects = self.writer.objects();
        let client = ClientId(objects.env().random());
        TxnId { request: RequestId { stamp: objects.now(), client, sequence: 0 }, attempt: 0 }
    }

    fn ask(&mut self, request: Request) -> Reply {
        let (waiter, reply) = Waiter::new(request, Delivery::default());
        self.enter(waiter);
        reply
    }

    async fn settle(&mut self, request: Request) {
        let mut reply = self.ask(request);
        self.step();
        while reply.take().is_none() {
            self.complete().await;
            self.step();
        }
    }

    async fn run_for(&mut self, span: Duration) {
        let end = Instant::now() + span;
        while Instant::now() < end {
            self.step();
            let _ = timeout(Duration::from_millis(5), self.complete()).await;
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
            features: Features::ALL,
            follows: None,
            is_brief: false,
        })
    }

    async fn stored_board(&self) -> Board {
        self.writer.objects().read(&layout::board(TABLE), Hedging::Idle).await.unwrap().unwrap()
    }

    fn ask_after_abort(&mut self, txn: TxnId) -> Reply {
        let verdict = Verdict { txn, position: 1, ruling: Ruling::Abort };
        self.ask(Request::Outcome(txn, Some(verdict)))
    }

    fn show_board(&mut self, position: Position, polled_lanes: u16) {
        let time = self.writer.objects().now();
        let board = Board { position, number: 1, time, polled_lanes, ..Board::default() };
        self.board_was_read(Instant::now(), Ok(board.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_saw_a_board_late_can_close_with_verdicts_unnoted() {
    let mut station = station().await;
    let txn = station.new_txn();
    let part = Some(Part { attempt: 0, since: 0, tables: [TableId(1)].into(), ..Part::default() });
    let write = Write {
        id: txn.request,
        action: Action::Nothing,
        basis: None,
        part,
        after: Time::default(),
        features: Features::ALL,
        follows: None,
        is_brief: false,
    };
    station.settle(Request::Write(write)).await;

    // A read of the board that began before it won ends only now.
    station.show_board(1, NARROWEST);
    sleep(Duration::from_millis(1)).await;
    let _outcome = station.ask_after_abort(txn);
    station.step();
    assert!(station.committer.wrote_tip() && station.committer.machine().has_notes());

    station.writer.close().await;
    station.run_for(Duration::from_secs(1)).await;
    assert!(station.is_idle());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_follows_takes_no_posts() {
    let mut station = station().await;
    station.settle(station.nothing()).await;

    station.leader.start(0);
    station.show_board(1, NARROWEST);
    assert!(station.committer.wrote_tip() && station.is_following());
    let under_way = station.work.len();
    station.step();
    assert_eq!(station.work.len(), under_way, "it polled its lanes");
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_read_hangs_does_not_turn_on_its_leader() {
    let mut station = station().await;
    let first = station.ask_after_abort(station.new_txn());
    station.show_board(1, NARROWEST);
    sleep(PROMISE * 2).await;
    assert!(station.is_following());

    // But one that wakes to so old a board does not count on it.
    drop(first);
    station.follower.prune();
    let _second = station.ask_after_abort(station.new_txn());
    assert!(!station.is_following());
}

#[tokio::test(start_paused = true)]
async fn a_leader_writes_a_board_in_each_tick_and_its_last_news_twice() {
    let station = station().await;
    let (write, id) = (write_time(station.writer.objects()), station.new_txn().request);
    let mut publisher = Publisher::default();
    let mut writes_board_after = async |millis, polled_lanes, has_news: bool| {
        sleep(Duration::from_millis(millis)).await;
        if has_news {
            publisher.add(Question::Outcome(id, None), Answer::Forgotten);
        }
        let time = station.writer.objects().now();
        let is_due = publisher.is_due(polled_lanes, time, 1);
        if is_due {
            let board = Board { time, polled_lanes, stride: 1, ..Board::default() };
            publisher.publish(board, None, write);
            publisher.published(false);
            publisher.published(true);
        }
        is_due
    };
    assert!(writes_board_after(40, NARROWEST, true).await);
    assert!(!writes_board_after(0, NARROWEST, true).await);
    assert!(writes_board_after(40, NARROWEST, false).await);
    assert!(writes_board_after(40, NARROWEST, false).await);
    for has_news in [false, true] {
        assert!(
            writes_board_after(40, 0, has_news).await && writes_board_after(40, 0, false).await
        );
        assert!(!writes_board_after(40, 0, false).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_carries_on_for_a_busy_leader_that_closes_but_not_for_an_idle_one() {
    for (lanes, inherited) in [(256, 256), (16, 0)] {
        let mut station = station().await;
        let _answer = station.ask_after_abort(station.new_txn());
        station.show_board(1, lanes);
        station.show_board(2, 0);
        assert_eq!(station.leader.width(), inherited);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_is_not_taken_for_dead_when_the_whole_store_slows_down() {
    let mut station = station().await;
    station.show_board(1, NARROWEST);
    let slow = write_time(station.writer.objects()) * 5;
    for _ in 0..6 {
        let began = Instant::now();
        sleep(slow).await;
        station.board_was_read(began, Ok(Sighting::default()));
    }
    assert!(station.is_following());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_displaced_does_not_say_that_nobody_leads() {
    let mut station = station().await;
    station.leader.start(NARROWEST);
    station.settle(station.nothing()).await;
    station.run_for(Duration::from_millis(50)).await;
    station.show_board(100, NARROWEST);
    station.run_for(Duration::from_millis(200)).await;
    assert_eq!(station.stored_board().await.polled_lanes, NARROWEST);
}

#[tokio::test(start_paused = true)]
async fn a_resignation_outlasts_a_slow_put_of_the_board_before_it() {
    let (mut station, bucket) = faulty_station().await;
    station.settle(station.nothing()).await;
    let is_first = AtomicBool::new(true);
    bucket.script(move |verb, key| {
        let is_slow = verb == Verb::Put && key.ends_with("/board") && is_first.swap(false, Relaxed);
        is_slow.then_some(Fault::Stall(Duration::from_millis(300)))
    });
    station.leader.start(NARROWEST);
    station.run_for(Duration::from_millis(30)).await;
    station.leader.abandon();
    station.run_for(Duration::from_millis(500)).await;
    assert_eq!(station.stored_board().await.polled_lanes, 0);
    assert!(station.is_idle());
}

/// A known issue: a resignation goes to the fixed key only once.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy stays")]
async fn a_resignation_outlasts_a_late_copy_of_the_board_before_it() {
    let mut station = station().await;
    station.leader.start(NARROWEST);
    station.settle(station.nothing()).await;
    station.run_for(Duration::from_millis(30)).await;
    let promise = station.stored_board().await;
    assert_eq!(promise.polled_lanes, NARROWEST);

    station.leader.abandon();
    station.run_for(Duration::from_millis(100)).await;
    assert_eq!(station.stored_board().await.polled_lanes, 0);
    let key = layout::board(TABLE);
    station.writer.objects().put(&key, codec::encode(&promise), Hedging::Idle).await.unwrap();
    station.run_for(Duration::from_millis(500)).await;
    assert_eq!(station.stored_board().await.polled_lanes, 0, "the copy stays");
    assert!(station.is_idle());
}

#[tokio::test(start_paused = true)]
async fn a_follower_forgets_old_verdicts() {
    let mut station = station().await;
    for position in 1..=1000 {
        let txn = station.new_txn();
        let mut reply = station.ask_after_abort(txn);
        let answers = vec![(Question::Outcome(txn.request, Some(0)), Answer::Aborted(0))];
        let (time, polled_lanes) = (station.writer.objects().now(), NARROWEST);
        let board = Board { position, number: 1, time, polled_lanes, answers, ..Board::default() };
        station.board_was_read(Instant::now(), Ok(board.into()));
        station.step();
        assert!(reply.take().is_some() && station.is_following());
        sleep(Duration::from_secs(1)).await;
    }
    let kept = format!("{:?}", station.committer.machine()).matches("Verdict {").count();
    assert!(kept <= 20, "{kept} verdicts");
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_clock_stands_still_writes_a_board_each_second_until_it_has_resigned() {
    let (mut publisher, time) = (Publisher::default(), Time(1 << 50));
    for polled_lanes in [NARROWEST, 0, 0] {
        assert!(publisher.is_due(polled_lanes, time, 1));
        let board = Board { time, polled_lanes, stride: 1, ..Board::default() };
        let issue = publisher.publish(board, None, Duration::from_millis(40));
        publisher.published(false);
        if issue.is_for_fixed_key {
            publisher.published(true);
        }
        assert!(!publisher.is_due(polled_lanes, time, 1), "its key was written just now");
        sleep(Duration::from_secs(1)).await;
    }
    assert!(publisher.is_closed());
}
