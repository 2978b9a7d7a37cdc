//! Lakes that lose or damage an object, and backups that do.

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline::Via;
use ledgerline_format::Definition;

use super::*;

pub(super) async fn content(memory: &Memory, key: &str) -> Bytes {
    memory.get(key, None).await.unwrap().unwrap().bytes
}

pub(super) async fn clone_of(world: &World, seed: u64) -> World {
    let clone = World::new(Profile::S3, seed);
    for key in keys(&world.memory, "").await {
        clone.memory.put(&key, content(&world.memory, &key).await).await.unwrap();
    }
    clone
}

/// Flips a bit of an object: in the rows of a data file, and else near its end. An empty one gains a byte.
pub(super) async fn damage(memory: &Memory, key: &str) {
    let mut bytes = content(memory, key).await.to_vec();
    let at = if key.ends_with(".parquet") { 20 } else { bytes.len().saturating_sub(12) };
    bytes.resize(bytes.len().max(1), 0);
    bytes[at] ^= 1;
    memory.put(key, bytes.into()).await.unwrap();
}

/// Gives a table sets, checkpoints, a pin, and data files of their own, in segments and in a pack.
async fn write_each_kind(table: &Table) {
    let scattered =
        |ids: std::ops::Range<i64>| {
            rows(&Vec::from_iter(ids.map(|id| {
                (id, id.wrapping_mul(0x5851_f42d_4c95_7f2d) ^ (id << 31).wrapping_mul(id))
            })))
        };
    table.upsert(scattered(100..6000)).await.unwrap();
    fill(table, 0..8).await;
    let appends = (2..130).map(|lot| table.append(scattered(lot * 5000..(lot + 1) * 5000)));
    futures::future::try_join_all(appends).await.unwrap();
    table.lake().snapshot(None, None).await.unwrap().pin("p", DAY).await.unwrap();
    fill(&create(table.lake(), "apart", DAY, false).await, 0..1).await;
    table.lake().close().await;
    sleep(30 * SECOND).await;
}

pub(super) fn kind_of(key: &str) -> String {
    let parts = Vec::from_iter(key.split('/'));
    if parts[0] == "tables" { parts[2].to_owned() } else { parts[..2].join("/") }
}

/// A few objects of each kind, by the seed.
async fn victims(world: &World) -> Vec<String> {
    let (mut all, dice) = (keys(&world.memory, "").await, world.env());
    all.retain(|key| {
        !["lake/probes", "lake/marker", "backup/"].iter().any(|it| key.starts_with(it))
    });
    all.sort_by_cached_key(|key| (kind_of(key), dice.random()));
    all.chunk_by(|a, b| kind_of(a) == kind_of(b))
        .flat_map(|it| it.iter().take(2))
        .cloned()
        .collect()
}

async fn assert_same(sites: &Sites, original: &World, key: &str) {
    let copy = open(&sites.away);
    copy.verify(|_, _| ()).await.unwrap_or_else(|error| panic!("{key}: {error}"));
    let versions = async |lake: Lake| lake.snapshot(None, None).await.unwrap().versions();
    assert_eq!(versions(copy).await, versions(open(original)).await, "{key}");
}

#[test]
fn whatever_the_lake_has_lost_or_damaged_a_backup_that_succeeds_is_whole() {
    let refused = on_each_seed(0..4, |seed| {
        simulate(Box::pin(async move {
            let (first, mut refused) = (Sites::new(Profile::S3, seed), BTreeSet::new());
            let (is_lost, follows) = (seed.is_multiple_of(2), seed < 2);
            create(&open(&first.home), "t", DAY, true).await.lake().close().await;
            let early = clone_of(&first.home, 9).await;
            write_each_kind(&open(&first.home).table("t").await.unwrap()).await;
            for key in victims(&first.home).await {
                let sites =
                    Sites { home: clone_of(&early, 10).await, ..Sites::new(Profile::S3, seed) };
                let (mut copier, memory) = (sites.copier(), &sites.home.memory);
                if follows {
                    copier.run(&|_, _| ()).await.unwrap();
                }
                for key in keys(&first.home.memory, "").await {
                    memory.put(&key, content(&first.home.memory, &key).await).await.unwrap();
                }
                match is_lost {
                    true => memory.delete(std::slice::from_ref(&key)).await.unwrap(),
                    false => damage(memory, &key).await,
                }
                if let Err(error) = copier.run(&|_, _| ()).await {
                    assert!(matches!(error, Error::Corrupt { .. }), "{key}: {error}");
                    refused.insert(kind_of(&key));
                    memory.put(&key, content(&first.home.memory, &key).await).await.unwrap();
                    copier.run(&|_, _| ()).await.unwrap();
                }
                assert_same(&sites, &first.home, &key).await;
            }
            refused
        }))
    });
    for (seed, refused) in refused {
        for kind in ["checkpoints", "data", "lake/log", "log", "packs", "sets"] {
            assert!(refused.contains(kind), "{kind} was not tried on seed {seed}: {refused:?}");
        }
    }
}

#[test]
fn what_the_backup_has_lost_or_damaged_of_each_kind_at_once_is_copied_again() {
    on_seeds(async |sites| {
        write_each_kind(&create(&open(&sites.home), "t", DAY, true).await).await;
        sites.back_up().await.unwrap();
        for (key, is_lost) in
            victims(&sites.away).await.into_iter().zip([true, false].iter().cycle())
        {
            match is_lost {
                true => sites.away.memory.delete(&[key]).await.unwrap(),
                false => damage(&sites.away.memory, &key).await,
            }
        }
        sites.back_up().await.unwrap();
        assert_same(&sites, &sites.home, "all").await;
    });
}

#[test]
fn a_table_with_an_unknown_feature_is_refused() {
    on_seeds(async |sites| {
        let process = sites.home.process(Via::Direct);
        let (table, mut copier) = (process.create("t").await, sites.copier());
        copier.run(&|_, _| ()).await.unwrap();
        let head = process.writer.logs().settled(&process.writer.logs().log(table)).await.unwrap();
        let mut next = Definition::clone(head.state.table.definition.as_ref().unwrap());
        next.revision += 1;
        next.writer_features.push("holograms".to_owned());
        let change = Change {
            operation: ledgerline::Operation::Alter,
            definition: Some(Arc::new(next)),
            ..Change::default()
        };
        sites.home.commit_as_a_later_release(table, change).await;
        for mut copier in [copier, sites.copier()] {
            assert!(matches!(copier.run(&|_, _| ()).await, Err(Error::Unsupported(_))));
        }
        assert_eq!(keys(&sites.away.memory, "backup/rounds/").await.len(), 2);
    });
}
