//! Commits of very many files.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_commit::Edit;
use ledgerline_format::{
    Basis, Change, DataFile, Error, Filter, Location, Operation, Seal, TableId, Time,
};
use ledgerline_kit::{Process, World, definition, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

async fn giant(me: &Process, table: TableId, files: usize) -> Edit {
    let like = me.staged(table).await.add[0].clone();
    let names = me.writer.data_names(table).await.unwrap();
    let add = (0..files).map(|_| DataFile { location: Location::Own(names()), ..like.clone() });
    edit(table, Change { add: add.collect(), ..Change::default() })
}

#[tokio::test(start_paused = true)]
async fn small_commits_do_not_queue_behind_giants() {
    let me = World::new(Profile::S3, 1).process(Via::Direct);
    let table = me.create("t").await;
    let mut edits = join_all((0..4).map(|_| giant(&me, table, 9000))).await;
    edits.push(edit(table, me.staged(table).await));
    let saved = join_all(edits.into_iter().map(|edit| me.writer.commit(vec![edit]))).await;
    let versions = Vec::from_iter(saved.into_iter().map(|saved| saved.unwrap().marks[0].version));
    assert!(versions[4] <= 3, "{versions:?}");
}

#[tokio::test(start_paused = true)]
async fn giants_are_checkpointed_at_once_even_in_a_transaction_on_a_quiet_table() {
    let world = World::new(Profile::S3, 2);
    world.start_relay("relay").await;
    let me = world.process(Via::Relay);
    let (table, other) = (me.create("t").await, me.create("other").await);
    for (commits, others) in [(2, vec![]), (1, vec![edit(other, me.staged(other).await)])] {
        for _ in 0..commits {
            let edits = [vec![giant(&me, table, 17_000).await], others.clone()].concat();
            me.writer.commit(edits).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
        assert!(view.tail.is_empty());
        assert_eq!(view.totals().await.unwrap().files, view.mark.version * 17_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_too_long_to_store_quickly_is_refused_unsent() {
    let world = World::new(Profile::None, 3);
    let (me, env) = (world.process(Via::Direct), world.env());
    let table = me.create("t").await;
    let like = me.staged(table).await.add[0].clone();
    // Random, so that packing cannot shorten them.
    let noise = String::from_iter((0..1 << 18).map(|_| format!("{:x}", env.random())));
    let uri =
        |n: usize| Location::Imported(format!("{n}/{}", &noise[n % 100 * 40_000..][..40_000]));
    let add = (0..2500).map(|n| DataFile { location: uri(n), ..like.clone() }).collect();
    me.bucket.take_counts();
    let refused = me.writer.commit(vec![edit(table, Change { add, ..Change::default() })]).await;
    assert!(matches!(refused, Err(Error::InvalidInput(why)) if why.contains("several parts")));
    assert_eq!(me.bucket.take_counts().creates, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restore_may_list_more_since_it_cannot_be_made_in_parts() {
    let world = World::new(Profile::None, 4);
    world.start_relay("relay").await;
    let (me, env) = (world.process(Via::Relay), world.env());
    let table = me.create("t").await;
    let like = me.staged(table).await.add[0].clone();
    let noise = String::from_iter((0..1 << 18).map(|_| format!("{:x}", env.random())));
    let file = |n: usize| {
        let location = Location::Imported(format!("{n}/{}", &noise[n % 100 * 40_000..][..40_000]));
        DataFile { location, ..like.clone() }
    };
    for half in [0..1250, 1250..2500] {
        let change = Change { add: half.map(file).collect(), ..Change::default() };
        me.writer.commit(vec![edit(table, change)]).await.unwrap();
    }
    let files =
        me.logs.view(table, Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
    let remove = files.iter().map(|live| live.id).collect();
    let empty = Change { operation: Operation::Overwrite, remove, ..Change::default() };
    let restore =
        Change { operation: Operation::Restore(2), revive: files.into(), ..Change::default() };
    for (version, change) in [(2, empty), (3, restore)] {
        let basis = Some(Basis { version, read: None, seen: None });
        me.writer.commit(vec![Edit { basis, ..edit(table, change) }]).await.unwrap();
    }
    let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
    assert_eq!(view.totals().await.unwrap().files, 2500);
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_seals_take_no_room_from_an_imports_files() {
    let world = World::new(Profile::None, 5);
    world.start_relay("relay").await;
    let (me, env) = (world.process(Via::Relay), world.env());
    let table = me.create("t").await;
    let like = me.staged(table).await.add[0].clone();
    let noise = Vec::from_iter((0..1 << 19).flat_map(|_| env.random().to_le_bytes()));
    let import = |folder: &str, files: usize| {
        let file = |n: usize| {
            let parts = noise[n % 100 * 40_000..][..(70 << 20) / files].to_vec().into();
            let seal = Some(Seal { checksums: 0, modified: Time(0), parts, adopted: None });
            DataFile { location: Location::Imported(format!("{folder}/{n}")), seal, ..like.clone() }
        };
        Change { add: (0..files).map(file).collect(), ..Change::default() }
    };
    // Neither a list in chunks nor a short one would fit in a call to the relay.
    me.writer.commit(vec![edit(table, import("long", 3000))]).await.unwrap();
    me.writer.commit(vec![edit(table, import("short", 2000))]).await.unwrap();
    let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
    assert_eq!(view.totals().await.unwrap().files, 5000);

    // One that creates its table is a transaction, which is offered to a relay as a whole.
    for (id, name, files) in [(1, "long", 3000), (2, "short", 2000)] {
        let (table, change) = (TableId(id), import(name, files));
        me.writer.create_table_at(table, name, definition(), change.clone()).await.unwrap();
        let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
        let read = view.files(&Filter::ALL).await.unwrap();
        assert!(read.iter().map(|live| &live.file).eq(&change.add));
    }
}
