//! Processes with one name save in every way, beside unsubscribes, drops and undrops.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::join_all;
use ledgerline::{Reason, Token};
use ledgerline_bucket::testing::Fault;
use ledgerline_kit::{on_each_seed, simulate};

use super::*;

const ROWS: i64 = 60;
const OUTPUTS: [&str; 2] = ["a", "b"];
const STEP: Duration = Duration::from_secs(1);

/// What the processes of one run were told.
#[derive(Default)]
struct Run {
    /// The ids that were called done with no write.
    dismissed: RefCell<Vec<i64>>,
    restarts: Cell<u32>,
    drops: Cell<u32>,
    /// The operator holds it from an unsubscribe until it has begun the name again.
    naming: tokio::sync::RwLock<()>,
    /// Saves with no write leave no row to begin again by, so the operator waits for their answers.
    dismissing: Cell<u32>,
    fenced: Cell<u32>,
    is_over: Cell<bool>,
}

/// A process of which some requests stall for longer than another's whole turn.
fn stalling(world: &World) -> Lake {
    let (bucket, env) = (
        Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default()),
        world.env.clone(),
    );
    bucket.script(move |_, _| {
        let most = if env.random().is_multiple_of(80) { STEP * 3 } else { STEP / 100 };
        Some(Fault::Stall(env.jitter(most)))
    });
    Lake::new(bucket, world.env.clone(), Options { hedge: false, ..Options::default() })
}

async fn subscribe(table: &Table, after: u64) -> Result<Subscription> {
    let (after, name) = (Some(after), Some("twin".to_owned()));
    table.subscribe(SubscribeOptions { after, name, old_rows: false }).await
}

/// Saves the ids of some changes in one of six ways.
async fn work(run: &Run, lake: &Lake, changes: &Changes, way: u64) -> Result<()> {
    let batches = changes.collect().await?;
    let ids = batches.iter().flat_map(|it| it["id"].as_primitive::<Int64Type>().values().to_vec());
    let pairs = Vec::from_iter(ids.map(|id| (id, 0)));
    let outputs =
        [&[][..], &[], &OUTPUTS[..1], &OUTPUTS[1..], &OUTPUTS, &OUTPUTS[..1]][way as usize];
    let (transaction, drops) = (lake.transaction(Isolation::default()), run.drops.get());
    for name in outputs {
        transaction.table(name).await?.append(rows(&pairs)).await?;
    }
    changes.done_with(&transaction)?;
    if outputs.is_empty() {
        run.dismissing.update(|count| count + 1);
        let saved =
            if way == 0 { changes.done().await } else { transaction.commit().await.map(drop) };
        run.dismissing.update(|count| count - 1);
        return saved.map(|()| run.dismissed.borrow_mut().extend(pairs.iter().map(|it| it.0)));
    }
    let token = Token { name: "twin".to_owned(), epoch: 0, sequence: pairs[0].0 as u64 };
    let ledger = transaction.table("ledger").await?;
    if way == 5 { ledger.once(token) } else { ledger }.append(rows(&pairs)).await?;
    match transaction.commit().await {
        // One output was dropped, and the other undropped, between their lookups (`Names::check`).
        Err(Error::Conflict { reason: Reason::ReadChanged, table, .. })
            if outputs == OUTPUTS && outputs.contains(&&*table) && run.drops.get() > drops =>
        {
            Err(Error::NotFound(table))
        }
        saved => saved.map(drop),
    }
}

async fn twin(world: &World, run: &Run) {
    let lake = stalling(world);
    let table = lake.table("t").await.unwrap();
    let follow = async || {
        let turn = run.naming.read().await;
        let mut subscription = subscribe(&table, 0).await?;
        drop(turn);
        while !run.is_over.get() {
            if let Ok(changes) = timeout(STEP * 5, subscription.next()).await {
                sleep(world.env.jitter(STEP)).await;
                Box::pin(work(run, &lake, &changes?, world.env.random() % 6)).await?;
            }
        }
        Ok(())
    };
    while let Err(error) = Box::pin(follow()).await {
        match error {
            Error::Conflict { reason: Reason::Sequence, .. } => run.fenced.update(|it| it + 1),
            Error::NotFound(_) | Error::Unavailable(_) => {}
            error => panic!("{error}"),
        }
    }
}

/// Every id that has been worked on, as often as it was.
async fn worked(run: &Run, ledger: &Table) -> Vec<i64> {
    let mut ids = Vec::from_iter(latest(ledger).await.into_iter().map(|(id, _)| id));
    ids.extend(run.dismissed.borrow().iter());
    ids.sort_unstable();
    ids
}

/// Appends the rows one by one, and meddles in between.
async fn operate(world: &World, run: &Run, table: &Table, ledger: &Table) {
    let (lake, mut is_dropped) = (table.lake(), [false; 2]);
    let mut versions = BTreeMap::from([(0, 0)]);
    for id in 1..=ROWS {
        versions.insert(id, table.append(rows(&[(id, 0)])).await.unwrap().version);
        sleep(world.env.jitter(STEP * 2)).await;
        match world.env.random() as usize % 6 {
            4 => {
                compact(table).await.unwrap();
            }
            5 => {
                let _turn = run.naming.write().await;
                table.unsubscribe("twin").await.unwrap();
                while run.dismissing.get() > 0 {
                    sleep(STEP / 100).await;
                }
                let after = versions[worked(run, ledger).await.last().unwrap_or(&0)];
                assert_eq!(subscribe(table, after).await.unwrap().version(), after);
                run.restarts.update(|it| it + 1);
            }
            dice => {
                let (name, is_dropped) = (OUTPUTS[dice % 2], &mut is_dropped[dice % 2]);
                match std::mem::replace(is_dropped, !*is_dropped) {
                    true => drop(lake.undrop_table(name, None).await.unwrap()),
                    false => {
                        lake.drop_table(name).await.unwrap();
                        run.drops.update(|it| it + 1);
                    }
                }
            }
        }
    }
    run.is_over.set(true);
}

/// The ids that were worked on, how often a twin was fenced, and how often the name began again.
async fn play(seed: u64) -> (Vec<i64>, u32, u32) {
    let (world, run) = (World::new(seed), Run::default());
    let (table, ledger) = (world.table("t", &[]).await, world.table("ledger", &[]).await);
    join_all(OUTPUTS.map(|name| world.table(name, &[]))).await;
    let twins = join_all([(); 3].map(|()| Box::pin(twin(&world, &run))));
    tokio::join!(twins, Box::pin(operate(&world, &run, &table, &ledger)));
    let mut last = subscribe(&table, 0).await.unwrap();
    while let Ok(changes) = timeout(STEP * 5, last.next()).await {
        work(&run, table.lake(), &changes.unwrap(), 0).await.unwrap();
    }
    (worked(&run, &ledger).await, run.fenced.get(), run.restarts.get())
}

#[test]
fn twins_work_on_each_row_once() {
    for (seed, (ids, fenced, restarts)) in on_each_seed(0..24, |it| simulate(Box::pin(play(it)))) {
        assert_eq!(ids, Vec::from_iter(1..=ROWS), "seed {seed}");
        assert!(fenced > 0 && restarts > 0, "seed {seed}");
    }
}
