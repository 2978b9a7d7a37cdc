//! Copiers that are paused at any point, while the lake and its backup go on without them.

use std::pin::pin;

use ledgerline::SubscribeOptions;
use ledgerline_format::layout;

use super::*;

pub(super) async fn purge(lake: &Lake, name: &str) {
    lake.drop_table(name).await.unwrap();
    sleep(30 * SECOND).await;
    assert_eq!(lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap().tables_purged, 1);
}

/// Pauses a copier so far into a round that has a log to trim and a table to erase. Says whether that
/// round was over by then.
async fn pause_after(seed: u64, span: Duration) -> bool {
    let (sites, is_taken_over) = (Sites::new(Profile::S3, seed), seed.is_multiple_of(2));
    let lake = open(&sites.home);
    let kept = create(&lake, "kept", SECOND, seed % 4 < 2).await;
    fill(&kept, 0..10).await;
    fill(&create(&lake, "early", SECOND, true).await, 0..2).await;
    sites.back_up().await.unwrap();
    kept.overwrite(rows(&[(0, 0)]), None).await.unwrap();
    purge(&lake, "early").await;

    let mut copier = sites.copier();
    let mut paused = pin!(copier.run(&|_, _| ()));
    if timeout(span, &mut paused).await.is_ok() {
        return true;
    }
    fill(&create(&lake, "late", SECOND, false).await, 0..2).await;
    fill(&kept, 1..3).await;
    sites.back_up().await.unwrap();
    for name in ["kept", "late"].into_iter().filter(|_| is_taken_over) {
        fill(&open(&sites.away).table(name).await.unwrap(), 50..51).await;
    }
    purge(&lake, "late").await;
    let _ = paused.await;

    let copy = open(&sites.away);
    copy.verify(|_, _| ()).await.unwrap();
    assert_eq!(count(&sites.away, "kept").await, 3 + usize::from(is_taken_over));
    if is_taken_over || copy.tables().await.unwrap().len() == 2 {
        assert_eq!(count(&sites.away, "late").await, 2 + usize::from(is_taken_over));
    }
    false
}

#[test]
fn a_copier_that_wakes_destroys_nothing() {
    let span = |seed| Duration::from_millis(40 * seed);
    let runs = on_each_seed(0..240, |seed| simulate(Box::pin(pause_after(seed, span(seed)))));
    let over = runs.iter().filter(|(_, was_over)| *was_over).count();
    assert!((1..120).contains(&over), "the pauses do not span a round: {over} came after it");
}

#[test]
fn a_full_sweep_empties_what_was_staged_in_a_backup_that_is_taken_over() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, true).await;
        sites.back_up().await.unwrap();
        fill(&table, 0..3).await;
        let bucket = sites.away.bucket();
        bucket.script(|verb, key| {
            (verb == Verb::Create && key == "backup/rounds/2").then_some(Fault::Rejected)
        });
        let place = open_over(&sites.away, bucket);
        let mut copier = table.lake().backup_to(&place, BackupOptions::default()).unwrap();
        copier.run(&|_, _| ()).await.unwrap_err();
        assert!(!keys(&sites.away.memory, "backup/staged/").await.is_empty());
        let full = VacuumOptions { full: true, ..VacuumOptions::default() };
        open(&sites.away).vacuum(full, |_, _| ()).await.unwrap();
        assert_eq!(keys(&sites.away.memory, "backup/staged/").await, [""; 0]);
    });
}

#[test]
fn a_round_that_a_purge_overtakes_has_the_places_that_it_handed_back() {
    on_each_seed(0..48, |seed| {
        simulate(Box::pin(async move {
            let sites = Sites::new(Profile::S3, seed);
            let subscribe = async |world: &World| {
                let (after, name) = (Some(0), Some("billing".to_owned()));
                let table = open(world).table("t").await.unwrap();
                table.subscribe(SubscribeOptions { after, name, old_rows: false }).await.unwrap()
            };
            let lake = open(&sites.home);
            fill(&create(&lake, "t", DAY, true).await, 0..1).await;
            let output = create(&lake, "output", SECOND, true).await;
            let transaction = lake.transaction(Default::default());
            transaction.join(&output).unwrap().append(rows(&[(0, 0)])).await.unwrap();
            subscribe(&sites.home).await.next().await.unwrap().done_with(&transaction).unwrap();
            transaction.commit().await.unwrap();
            lake.drop_table("output").await.unwrap();
            sleep(30 * SECOND).await;
            sites.back_up().await.unwrap();

            let mut copier = sites.copier();
            let mut paused = pin!(copier.run(&|_, _| ()));
            let is_over = timeout(Duration::from_millis(30 * seed), &mut paused).await.is_ok();
            // This cleaner gets no further than the floor `gone`.
            let (bucket, home) = (sites.home.bucket(), format!("tables/{}/data/", output.id()));
            bucket.script(move |verb, key| {
                (verb == Verb::List && key.starts_with(&home)).then_some(Fault::Rejected)
            });
            let cleaner = open_over(&sites.home, bucket);
            cleaner.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap_err();
            if !is_over {
                paused.await.unwrap();
            }
            assert_eq!(subscribe(&sites.away).await.version(), 1);
        }))
    });
}

#[test]
fn a_part_that_lands_after_its_abort_brings_no_write_without_an_earlier_one() {
    on_each_seed(0..48, |seed| {
        simulate(Box::pin(async move {
            let sites = Sites::new(Profile::S3, seed);
            let (lake, mut tables) = (open(&sites.home), Vec::new());
            for name in ["a", "b", "c"] {
                tables.push(create(&lake, name, DAY, true).await);
            }
            sites.back_up().await.unwrap();
            let (bucket, slow) = (sites.home.bucket(), format!("tables/{}/log/", tables[1].id()));
            let lands = Instant::now() + 25 * SECOND;
            bucket.script(move |verb, key| {
                (verb == Verb::Create && key.starts_with(&slow))
                    .then(|| Fault::Stall(lands - Instant::now()))
            });
            let transaction = open_over(&sites.home, bucket).transaction(Default::default());
            for name in ["a", "b"] {
                transaction.table(name).await.unwrap().append(rows(&[(0, 0)])).await.unwrap();
            }
            let meanwhile = async {
                sleep(SECOND).await;
                fill(&tables[0], 1..2).await;
                for number in 0..10 {
                    create(&lake, &format!("later{number}"), DAY, true).await;
                }
                let mut copier = sites.copier();
                let mut paused = pin!(copier.run(&|_, _| ()));
                let is_over = timeout(Duration::from_millis(50 * seed), &mut paused).await.is_ok();
                fill(&tables[2], 1..2).await;
                sleep(2 * SECOND).await;
                fill(&tables[1], 1..2).await;
                tokio::time::sleep_until(lands + SECOND).await;
                if !is_over {
                    paused.await.unwrap();
                }
            };
            let _ = tokio::join!(transaction.commit(), Box::pin(meanwhile));
            let later = latest(&open(&sites.away).table("b").await.unwrap()).await;
            assert!(!later.contains(&(1, 1)) || count(&sites.away, "c").await == 1, "{seed}");
        }))
    });
}

#[test]
fn what_a_catalog_has_written_in_a_backup_goes_as_it_does_in_the_lake() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", SECOND, true).await;
        fill(&table, 0..2).await;
        sites.back_up().await.unwrap();
        let folder = layout::cache(table.id(), layout::cache_day(sites.away.env().now()));
        sites.away.memory.put(&format!("{folder}manifest"), "values".into()).await.unwrap();
        sleep(3 * DAY).await;
        table.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
        sites.back_up().await.unwrap();
        assert_eq!(keys(&sites.away.memory, &folder).await, [""; 0]);
    });
}
