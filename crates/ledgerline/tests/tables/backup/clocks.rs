//! Committers and copiers whose clocks are fast.

use std::pin::pin;

use ledgerline::SubscribeOptions;
use ledgerline_format::{Action, LogId, NamedPin, Pin};

use super::*;

fn open_ahead(world: &World, lead: Duration) -> Lake {
    let right = world.env();
    let env = Env::seeded(right.random(), move || right.now() + lead);
    Lake::new(world.bucket(), env, Options::default())
}

/// Does some work while a copier is paused so far into its round.
async fn amid_a_round(sites: &Sites, seed: u64, work: impl Future<Output = ()>) {
    let mut copier = sites.copier();
    let mut paused = pin!(copier.run(&|_, _| ()));
    let is_over = timeout(Duration::from_millis(25 * seed), &mut paused).await.is_ok();
    Box::pin(work).await;
    if !is_over {
        paused.await.unwrap();
    }
}

#[test]
fn a_round_that_has_the_name_of_a_pin_has_the_pin() {
    let runs = on_each_seed(0..48, |seed| {
        simulate(Box::pin(async move {
            let sites = Sites::new(Profile::S3, seed);
            let (lake, fast) = (open(&sites.home), open_ahead(&sites.home, SECOND));
            let table = create(&lake, "t", DAY, true).await;
            lake.snapshot(None, None).await.unwrap().pin("first", DAY).await.unwrap();
            fill(&fast.table("t").await.unwrap(), 0..1).await;
            sites.back_up().await.unwrap();
            let pin = lake
                .logs()
                .log(table.id())
                .refresh()
                .await
                .unwrap()
                .state
                .table
                .pins
                .values()
                .next()
                .cloned()
                .unwrap();
            let named =
                lake.logs().lake().refresh().await.unwrap().state.catalog.pins["first"].clone();
            amid_a_round(&sites, seed, async {
                let pin = Action::Pin(Pin { id: 7, ..pin });
                fast.writer().record(table.id().into(), pin).await.unwrap().unwrap();
                let name = Action::NamePin("p".to_owned(), NamedPin { id: 7, ..named }.into());
                lake.writer().record(LogId::Lake, name).await.unwrap().unwrap();
            })
            .await;
            let copy = open(&sites.away);
            let is_named =
                copy.logs().lake().refresh().await.unwrap().state.catalog.pins.contains_key("p");
            let head = copy.logs().log(table.id()).refresh().await.unwrap();
            assert!(!is_named || head.state.table.pins.contains_key(&7));
            is_named
        }))
    });
    assert!(runs.iter().any(|(_, is_named)| *is_named));
}

#[test]
fn a_round_that_has_a_subscribers_output_has_the_commits_that_it_consumed() {
    on_each_seed(0..96, |seed| {
        simulate(Box::pin(async move {
            let sites = Sites::new(Profile::S3, seed);
            let (lake, fast) = (open(&sites.home), open_ahead(&sites.home, SECOND));
            let source = create(&fast, "t", DAY, true).await;
            let outputs =
                [create(&lake, "a", DAY, true).await, create(&lake, "b", DAY, true).await];
            let options =
                SubscribeOptions { after: Some(0), name: Some("copy".to_owned()), old_rows: false };
            let mut stage = lake.table("t").await.unwrap().subscribe(options).await.unwrap();
            let mut copy = async |id| {
                fill(&source, id..id + 1).await;
                let transaction = lake.transaction(Default::default());
                stage.next().await.unwrap().done_with(&transaction).unwrap();
                for output in &outputs {
                    transaction.join(output).unwrap().append(rows(&[(id, id)])).await.unwrap();
                }
                transaction.commit().await.unwrap();
            };
            if seed % 2 == 0 {
                copy(0).await;
            }
            sites.back_up().await.unwrap();
            amid_a_round(&sites, seed / 2, copy(1)).await;
            assert!(count(&sites.away, "a").await <= count(&sites.away, "t").await);
        }))
    });
}

#[test]
fn a_copier_whose_clock_is_fast_claims_no_time_to_come() {
    on_seeds(async |sites| {
        fill(&create(&open(&sites.home), "t", DAY, true).await, 0..1).await;
        let [from, to] = [&sites.home, &sites.away].map(|it| open_ahead(it, 600 * SECOND));
        let began = sites.home.env().now();
        let mut copier = from.backup_to(&to, BackupOptions::default()).unwrap();
        assert!(copier.run(&|_, _| ()).await.unwrap().time <= began);
        sleep(120 * SECOND).await;
        let copy = open(&sites.away).table("t").await.unwrap();
        let later = copy.view(Target::AsOf(began + 60 * SECOND)).await;
        assert!(matches!(later, Err(Error::Unavailable(_))));
    });
}

/// A fast clock elsewhere dates the cut after every transaction, so only their positions bar them.
#[test]
fn a_round_has_no_note_or_part_from_past_its_lake_log() {
    on_seeds(async |sites| {
        let (lake, fast) = (open(&sites.home), open_ahead(&sites.home, 3 * SECOND / 2));
        let tables = [create(&lake, "a", DAY, true).await, create(&lake, "b", DAY, true).await];
        create(&lake, "ahead", DAY, true).await;
        let ahead = fast.table("ahead").await.unwrap();
        let writes = async {
            for id in 0.. {
                let transaction = lake.transaction(Isolation::default());
                for name in ["a", "b"] {
                    transaction.table(name).await.unwrap().append(rows(&[(id, id)])).await.unwrap();
                }
                transaction.commit().await.unwrap();
            }
        };
        let rounds = async {
            for _ in 0..4 {
                sites.back_up().await.unwrap();
                let copy = open(&sites.away);
                let end = copy.logs().lake().refresh().await.unwrap().state.position;
                for table in &tables {
                    let state = &copy.logs().log(table.id()).refresh().await.unwrap().state;
                    assert!(state.table.mark.lake <= end);
                    assert!(state.undecided().all(|part| part.since <= end));
                }
            }
        };
        tokio::select! {
            biased;
            () = Box::pin(rounds) => {}
            () = Box::pin(writes) => {}
            () = Box::pin(fill(&ahead, 0..i64::MAX)) => {}
        }
        let saved = count(&sites.away, "a").await;
        assert!(saved > 0);
        assert_eq!(count(&sites.away, "b").await, saved);
    });
}
