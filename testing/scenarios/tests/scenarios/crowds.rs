//! Readers that are slow or many get right answers, and cost no more for it.

use std::time::Duration;

use futures::future::{join_all, pending};
use ledgerline_bucket::testing::{Fault, Profile};
use ledgerline_bucket::{Bucket, ReadLimiter};
use ledgerline_format::{Error, Hint, LogId, TableId, layout};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// A table that is written without a pause, for as long as the handle is kept.
async fn busy() -> (World, Process, TableId, AbortOnDropHandle<()>) {
    let mut world = World::new(Profile::S3, 1);
    let writer = world.process(Via::Direct);
    let (table, stream) = (writer.create("a").await, writer.clone());
    let stream = AbortOnDropHandle::new(tokio::spawn(async move {
        while stream.append(&[table]).await.is_ok() {}
    }));
    sleep(Duration::from_secs(10)).await;
    world.policy.hedge = false;
    (world, writer, table, stream)
}

fn in_limiter(world: &World, limiter: &ReadLimiter) -> Process {
    let process = world.process(Via::Direct);
    let objects = process.logs.objects().clone().sharing(limiter.clone());
    Process::new(objects, process.bucket, Via::Direct, None)
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_the_log_outruns_still_ends() {
    let (world, writer, table, _stream) = busy().await;
    for is_whole in [false, true] {
        let reader = world.process(Via::Direct);
        reader.bucket.script(|_, _| Some(Fault::Stall(Duration::from_secs(8))));
        let saved = writer.append(&[table]).await.unwrap().marks[0].version;
        let read = async {
            if is_whole {
                reader.logs.log(table).refresh().await.unwrap().state.table.mark
            } else {
                reader.logs.view(table, Target::Latest).await.unwrap().mark
            }
        };
        let seen = timeout(Duration::from_secs(300), read).await.unwrap().version;
        assert!(seen >= saved, "{seen} is before {saved}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_old_advice_misses_nothing() {
    let (world, writer, table, stream) = busy().await;
    let key = layout::hint(table.into());
    let old = world.memory.get(&key, None).await.unwrap().unwrap().bytes;
    assert!(old.len() > Hint::BYTES, "it has no summary");
    drop(stream);
    for behind in 0..700 {
        let saved = writer.append(&[table]).await.unwrap().marks[0].version;
        if behind % 7 == 0 {
            sleep(Duration::from_secs(1)).await;
            world.memory.put(&key, old.clone()).await.unwrap();
            let reader = world.process(Via::Direct);
            let seen = reader.logs.view(table, Target::Latest).await.unwrap().mark.version;
            assert_eq!(seen, saved);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_keeps_a_crowd_waiting_in_the_process() {
    let (world, _, _, _stream) = busy().await;
    let (limiter, outage) = (ReadLimiter::default(), Duration::from_secs(20));
    let crowd = Vec::from_iter((0..1000).map(|_| in_limiter(&world, &limiter)));
    let thaw = Instant::now() + outage;
    for reader in &crowd {
        reader.bucket.script(move |_, _| Some(Fault::Stall(thaw - Instant::now())));
    }
    let reads = join_all(crowd.iter().map(|reader| reader.logs.view_named("a", Target::Latest)));
    let asking = async {
        sleep(outage / 2).await;
        crowd.iter().filter(|reader| reader.bucket.take_counts().gets > 0).count()
    };
    let (views, asking) = futures::join!(reads, asking);
    assert!(asking <= 32, "{asking} readers had requests under way");
    assert!(views.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_full_limiter_refuses_readers_and_lets_commits_by() {
    let (world, _, table, stream) = busy().await;
    drop(stream);
    let limiter = ReadLimiter::default();
    let (process, others) = (in_limiter(&world, &limiter), in_limiter(&world, &limiter));
    let hold = async || {
        let _turn = others.logs.objects().turn_to_read(Instant::now()).await;
        pending::<()>().await;
    };
    let crowded = async {
        let began = Instant::now();
        let refused = process.logs.view_named("a", Target::Latest).await;
        assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
        assert!(began.elapsed() <= process.logs.objects().policy().patience, "it tried twice");
        assert!(process.logs.log(LogId::Lake).cached().is_none(), "it went the long way");
        let write = async {
            sleep(Duration::from_secs(1)).await;
            process.append(&[table]).await.unwrap();
            process.logs.log(table).refresh().await.unwrap();
        };
        tokio::select! {
            _ = process.logs.view(table, Target::Latest) => panic!("a writer waited behind a reader"),
            () = write => {}
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..32).map(|_| hold())) => {}
        () = crowded => {}
    }
}
