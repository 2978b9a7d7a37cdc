//! What was still under way in the original at a round changes no answer of the backup's.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline::{Time, Via};
use ledgerline_bucket::testing::Faulty;
use ledgerline_format::layout;

use super::*;

fn direct(world: &World, bucket: Arc<Faulty>) -> Lake {
    Lake::new(bucket, world.env(), Options { via: Via::Direct, timeout: DAY, ..Options::default() })
}

async fn version_at(world: &World, time: Time) -> Result<u64> {
    Ok(open(world).snapshot(None, Some(time)).await?.versions()["t"])
}

#[test]
fn a_past_time_never_changes_though_a_commit_from_before_it_lands_after_the_round() {
    on_each_seed(0..8, |seed| {
        simulate(Box::pin(async move {
            let (sites, may_write) = (Sites::new(Profile::S3, seed), seed % 2 == 0);
            fill(&create(&open(&sites.home), "t", DAY, true).await, 0..1).await;
            let back_up = async || {
                let bucket = sites.home.bucket();
                bucket.script(move |verb, _| {
                    (!may_write && !matches!(verb, Verb::Get | Verb::List))
                        .then_some(Fault::Rejected)
                });
                let (from, to) = (open_over(&sites.home, bucket), open(&sites.away));
                from.backup_to(&to, BackupOptions::default())
                    .unwrap()
                    .run(&|_, _| ())
                    .await
                    .unwrap()
            };
            let (slow, thaw) = (sites.home.bucket(), Instant::now() + 25 * SECOND);
            slow.script(move |verb, key| {
                let is_held =
                    verb == Verb::Create && layout::is_segment(key) && Instant::now() < thaw;
                is_held.then(|| Fault::Stall(thaw - Instant::now()))
            });
            let table = direct(&sites.home, slow).table("t").await.unwrap();
            let mut late = pin!(fill(&table, 1..2));
            timeout(3 * SECOND, &mut late).await.unwrap_err();

            let then = back_up().await.time;
            let first = version_at(&sites.away, then).await;
            assert!(Instant::now() < thaw);
            late.await;
            back_up().await;
            assert_eq!(count(&sites.away, "t").await, 2);
            if may_write {
                for world in [&sites.away, &sites.home] {
                    assert_eq!((&first, version_at(world, then).await), (&Ok(1), Ok(1)));
                }
            } else {
                assert!(matches!(first, Err(Error::Unavailable(_))), "{first:?}");
            }
        }))
    });
}

#[test]
fn a_follower_closes_a_time_once_a_minute() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, true).await;
        let log = table.lake().logs().log(table.id());
        let before = log.refresh().await.unwrap().state.position;
        let mut copier = sites.copier();
        timeout(600 * SECOND, copier.follow::<Error>(&|_, _| (), |_| Ok(()))).await.unwrap_err();
        let records = log.refresh().await.unwrap().state.position - before;
        assert!((8..=12).contains(&records), "{records}");
        let lately = sites.home.env().now() - 80 * SECOND;
        assert_eq!(version_at(&sites.away, lately).await, Ok(0));
    });
}

/// Has a process die in a transaction, just before it proposes, or with `claims` just after.
async fn die_in_transaction(world: &World, names: &[&str], claims: bool) {
    let (bucket, is_dead) = (world.bucket(), AtomicBool::new(false));
    bucket.script(move |verb, key| {
        let is_claim = verb == Verb::Create && key.starts_with("lake/log/");
        let was_dead = is_dead.fetch_or(is_claim, Relaxed);
        (was_dead || is_claim && !claims).then_some(Fault::Rejected)
    });
    let transaction = direct(world, bucket).transaction(Isolation::default());
    for name in names {
        transaction.table(name).await.unwrap().append(rows(&[(1, 1)])).await.unwrap();
    }
    assert!(!matches!(timeout(SECOND, transaction.commit()).await, Ok(Ok(_))));
}

#[test]
fn a_takeover_saves_no_transaction_that_was_waiting_for_its_verdict() {
    on_seeds(async |sites| {
        for name in ["a", "b", "c"] {
            create(&open(&sites.home), name, DAY, true).await.lake().close().await;
        }
        die_in_transaction(&sites.home, &["a", "c"], false).await;
        die_in_transaction(&sites.home, &["a", "b"], true).await;
        // A copier that may write would have the original decide them first.
        let bucket = sites.home.bucket();
        bucket
            .script(|verb, _| (!matches!(verb, Verb::Get | Verb::List)).then_some(Fault::Rejected));
        let (from, to) = (open_over(&sites.home, bucket), open(&sites.away));
        from.backup_to(&to, BackupOptions::default()).unwrap().run(&|_, _| ()).await.unwrap();
        let catalog = to.logs().lake().refresh().await.unwrap().state.catalog.clone();
        assert!(catalog.abort_waiting(0, Time::default()).is_some(), "none was waiting");

        for name in ["c", "a", "b"] {
            fill(&open(&sites.away).table(name).await.unwrap(), 7..8).await;
            assert_eq!(count(&sites.away, name).await, 1, "{name}");
        }
        open(&sites.away).verify(|_, _| ()).await.unwrap();
    });
}
