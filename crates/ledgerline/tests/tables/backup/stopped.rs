//! The copies of tables that were dropped while damaged.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline::Time;
use ledgerline_format::backup::{Round, round_key};
use ledgerline_format::codec;

use super::damage::{content, damage};
use super::*;

/// Adds a row to both tables at once, and gives a time soon after. Only "u" notes the verdict.
async fn add_to_both(world: &World, id: i64) -> Time {
    let (bucket, has_part) = (world.bucket(), AtomicBool::new(false));
    let log = format!("tables/{}/log/", open(world).table("t").await.unwrap().id());
    bucket.script(move |verb, key| {
        let is_note = verb == Verb::Create && key.starts_with(&log) && has_part.swap(true, Relaxed);
        is_note.then_some(Fault::Rejected)
    });
    let lake = open_over(world, bucket);
    let transaction = lake.transaction(Default::default());
    for name in ["t", "u"] {
        transaction.table(name).await.unwrap().append(rows(&[(id, id)])).await.unwrap();
    }
    transaction.commit().await.unwrap();
    lake.close().await;
    sleep(5 * SECOND).await;
    let time = world.env().now();
    sleep(5 * SECOND).await;
    time
}

/// Backs two tables up, and gives a time that the backup has.
async fn begin(sites: &Sites) -> Time {
    for name in ["t", "u"] {
        create(&open(&sites.home), name, 30 * DAY, true).await.lake().close().await;
    }
    let time = add_to_both(&sites.home, 1).await;
    sites.back_up().await.unwrap();
    time
}

async fn drop_damaged(world: &World) {
    let id = open(world).table("t").await.unwrap().id();
    for key in keys(&world.memory, &format!("tables/{id}/log/")).await {
        damage(&world.memory, &key).await;
    }
    open(world).drop_table("t").await.unwrap();
}

/// Gives the lake log a checkpoint that is old enough to trim to, and vacuums.
async fn age_lake_log(world: &World) {
    let lake = open(world);
    for number in 0..20 {
        create(&lake, &format!("n{number}"), DAY, true).await;
    }
    sleep(3600 * SECOND).await;
    assert_eq!(lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap().tables_purged, 0);
}

async fn versions_at(world: &World, time: Time) -> Result<Vec<u64>> {
    Ok(open(world).snapshot(None, Some(time)).await?.versions().into_values().collect())
}

#[test]
fn one_that_an_earlier_release_made_has_the_times_before_its_round_and_takes_no_other() {
    on_seeds(async |sites| {
        let (copied, memory) = (begin(&sites).await, &sites.away.memory);
        sleep(60 * SECOND).await;
        let quiet = sites.home.env().now();
        sleep(60 * SECOND).await;
        let round: Round = codec::decode(&content(memory, &round_key(1)).await).unwrap();
        // Such a round bears the date at which its steps were done.
        let undated = Round { witnesses: round.witnesses, ..Round::new(round.id, round.phase) };
        memory.put(&round_key(1), codec::encode(&undated)).await.unwrap();
        sleep(60 * SECOND).await;
        let missed = add_to_both(&sites.home, 2).await;
        let error = sites.back_up().await.unwrap_err();
        assert!(error.to_string().contains("takes no more rounds"), "{error}");
        for time in [copied, quiet] {
            assert_eq!(versions_at(&sites.away, time).await.unwrap(), [1, 1]);
        }
        assert!(matches!(versions_at(&sites.away, missed).await, Err(Error::Unavailable(_))));
    });
}

#[test]
fn a_verdict_that_the_original_has_trimmed_tears_no_transaction() {
    on_seeds(async |sites| {
        let copied = begin(&sites).await;
        drop_damaged(&sites.home).await;
        age_lake_log(&sites.home).await;
        sites.back_up().await.unwrap();
        match versions_at(&sites.away, copied).await {
            Err(Error::Unavailable(_)) => {}
            versions => assert_eq!(versions.unwrap(), [1, 1]),
        }
    });
}

#[test]
fn after_a_takeover_one_stays_whole_for_the_usual_retention_and_is_then_purged() {
    on_seeds(async |sites| {
        let copied = begin(&sites).await;
        drop_damaged(&sites.home).await;
        sites.back_up().await.unwrap();
        age_lake_log(&sites.away).await;
        assert_eq!(versions_at(&sites.away, copied).await.unwrap(), [1, 1]);
        sleep(TableOptions::default().retention).await;
        for purged in [1, 0] {
            let report = open(&sites.away).vacuum(VacuumOptions::default(), |_, _| ()).await;
            assert_eq!(report.unwrap().tables_purged, purged);
        }
        assert!(!keys(&sites.away.memory, "lake/floor/").await.is_empty());
        assert!(matches!(versions_at(&sites.away, copied).await, Err(Error::Expired(_))));
        open(&sites.away).verify(|_, _| ()).await.unwrap();
    });
}
