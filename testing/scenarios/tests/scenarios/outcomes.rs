//! What a caller is told of a request that is repeated, cut off, or asked after long afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_commit::Sent;
use ledgerline_format::{
    Action, Change, CommitId, Definition, Error, Fence, Filter, Floor, LogId, NamespaceEdit,
    OUTCOME_MEMORY, Operation, Record, TableId, Token, codec, layout,
};
use ledgerline_kit::{Process, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

const DAY: Duration = Duration::from_hours(24);

fn claim(epoch: u64) -> Action {
    Action::Claim { name: "job".to_owned(), epoch }
}

/// From now on it hears nothing from the bucket. Its claims of positions land, or do not.
fn cut_off(process: &Process, lands: bool) {
    let claims = if lands { Fault::LostReply } else { Fault::Error };
    process.bucket.script(move |verb, key| {
        Some(if verb == Verb::Create && key.contains("/log/") { claims } else { Fault::Error })
    });
}

fn unknown<T: std::fmt::Debug>(result: Result<T, Error>) -> CommitId {
    let Err(Error::CommitUnknown(id)) = result else { panic!("{result:?} is no unknown outcome") };
    id.to_string().parse().unwrap()
}

/// Raises the fence to now, as cleanup does once the grace period is over.
async fn fence(process: &Process, log: LogId) {
    let revision = (log != LogId::Lake).then_some(0);
    let fence = Fence { stamp: process.logs.objects().now(), revision, ..Fence::default() };
    process.writer.record(log, Action::Fence(fence)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_never_called_a_conflict() {
    let me = World::new(Profile::S3, 1).process(Via::Direct);
    for keys in [10, 3000] {
        let (a, b) = (me.create(&format!("a{keys}")).await, me.create(&format!("b{keys}")).await);
        let upsert = me.upsert(a, 0..keys, 0).await;
        let mut delete = me.upsert(b, 0..keys, 0).await;
        Arc::make_mut(delete.change.as_mut().unwrap()).add.clear();
        let transaction = vec![delete, me.upsert(a, keys..keys * 2, 0).await];
        for edits in [vec![upsert], transaction] {
            me.writer.commit(edits.clone()).await.unwrap();
            let again = me.writer.commit(edits).await;
            assert!(matches!(again, Err(Error::AlreadyExists(_))), "{keys} keys: {again:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_repeated_after_a_takeover_gets_its_first_answer() {
    let me = World::new(Profile::S3, 2).process(Via::Direct);
    let table = me.create("t").await;
    let token = Some(Token { name: "job".to_owned(), epoch: 0, sequence: 0 });
    let batch = edit(table, Change { token: token.clone(), ..me.staged(table).await });
    let first = me.writer.commit(vec![batch.clone()]).await.unwrap();
    me.writer.commit_record(table.into(), claim(1)).await.unwrap().unwrap();
    assert_eq!(me.writer.commit(vec![batch]).await.unwrap().marks, first.marks);

    let uploaded_again = edit(table, Change { token: token.clone(), ..me.staged(table).await });
    let again = me.writer.commit(vec![uploaded_again]).await.unwrap();
    assert_eq!((again.replayed, again.marks), (true, first.marks));

    // Its next batch is refused, even once the new instance has saved one of that number.
    let next = async |epoch| {
        let token = token.clone().map(|token| Token { epoch, sequence: 1, ..token });
        me.writer.commit(vec![edit(table, Change { token, ..me.staged(table).await })]).await
    };
    assert!(matches!(next(0).await, Err(Error::Conflict { .. })));
    next(1).await.unwrap();
    assert!(matches!(next(0).await, Err(Error::Conflict { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_named_transaction_gets_its_first_answer_whatever_its_other_table_says() {
    let me = World::new(Profile::S3, 12).process(Via::Direct);
    let (a, b) = (me.create("a").await, me.create("b").await);
    // Which of two refusals is heard may go by the tables' ids, so each takes both parts.
    for (named, other) in [(a, b), (b, a)] {
        let token = Some(Token { name: "job".to_owned(), epoch: 0, sequence: 0 });
        let batch = edit(named, Change { token, ..me.staged(named).await });
        let (committed, expired) = (me.staged(other).await, me.staged(other).await);
        let send = |rows| me.writer.commit(vec![edit(other, rows), batch.clone()]);
        let first = send(committed.clone()).await.unwrap();
        sleep(DAY).await;
        fence(&me, other.into()).await;
        for rows in [expired, committed] {
            let again = send(rows).await.unwrap();
            assert_eq!((again.replayed, &again.marks), (true, &first.marks));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_and_its_first_rows_are_one_request() {
    let world = World::new(Profile::S3, 3);
    let (me, table) = (world.process(Via::Direct), TableId(7));
    let rows = me.staged(table).await;
    let saved =
        me.writer.create_table_at(table, "t", ledgerline_kit::definition(), rows).await.unwrap();
    assert_eq!(saved.marks[0].version, 1);
    fence(&me, table.into()).await;

    let other = world.process(Via::Direct).writer;
    assert_eq!(other.resolve(saved.id).await, Ok(Some(saved.marks[0])));
    for version in [0, 1] {
        let view = other.logs().view(table, Target::Version(version)).await.unwrap();
        assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, version);
    }
    let first = other.logs().log(table).segment(1, Hedging::Normal).await.unwrap().unwrap();
    let [Record::Accepted { action: Action::Change(create), .. }] = &first.records[..] else {
        panic!("{first:?}")
    };
    assert_eq!((create.operation, create.add.len()), (Operation::Create, 1));
}

#[tokio::test(start_paused = true)]
async fn a_create_that_never_reached_its_log_is_not_saved() {
    let world = World::new(Profile::S3, 4);
    let me = world.process(Via::Direct);
    me.create("first").await;
    me.bucket.script(|verb, _| (verb == Verb::Create).then_some(Fault::Error));
    let id = unknown(me.writer.create_table("t", ledgerline_kit::definition()).await);
    assert_eq!(world.process(Via::Direct).writer.resolve(id).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_takes_no_version_is_resolved_for_a_week_and_then_is_too_old() {
    for (lands, in_lake) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = World::new(Profile::S3, 5);
        let (me, other) = (world.process(Via::Direct), world.process(Via::Direct));
        let table = me.create("t").await;
        sleep(Duration::from_secs(2)).await;
        let edit = NamespaceEdit { name: "n".to_owned(), from: None, to: Some([].into()) };
        let (log, action) =
            if in_lake { (LogId::Lake, Action::Namespace(edit)) } else { (table.into(), claim(1)) };
        // Otherwise it looks for the last segment first, and never comes to claim.
        me.logs.log(log).refresh().await.unwrap();
        cut_off(&me, lands);
        let id = unknown(me.writer.commit_record(log, action).await);

        sleep(OUTCOME_MEMORY - DAY).await;
        fence(&other, log).await;
        assert_eq!(other.writer.resolve(id).await.map(|mark| mark.is_some()), Ok(lands));
        sleep(DAY * 2).await;
        fence(&other, log).await;
        assert!(matches!(other.writer.resolve(id).await, Err(Error::Indeterminate(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_claim_whose_caller_cannot_read_on_is_resolved_as_saved() {
    let me = World::new(Profile::S3, 8).process(Via::Direct);
    let table = me.create("t").await;
    let read = async { Err::<(), _>(Error::Unavailable("no bucket".to_owned())) };
    let id = unknown(me.writer.commit_record_then(table.into(), claim(1), read).await);
    me.append(&[table]).await.unwrap();
    assert!(me.writer.resolve(id).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_saved_call_that_takes_no_version_is_still_resolved_after_its_writers_next_commits() {
    let me = World::new(Profile::S3, 9).process(Via::Direct);
    let (table, sent) = (me.create("t").await, Sent::default());
    let edit = NamespaceEdit { name: "n".to_owned(), from: None, to: Some([].into()) };
    let calls = async {
        me.writer.rename_table("t", "u").await.unwrap();
        me.writer.commit_record(table.into(), claim(1)).await.unwrap().unwrap();
        me.writer.commit_record(LogId::Lake, Action::Namespace(edit)).await.unwrap().unwrap();
    };
    sent.watch(calls).await;
    me.append(&[table]).await.unwrap();
    fence(&me, LogId::Lake).await;
    let ids = sent.inspect(<[_]>::to_vec);
    assert_eq!(ids.len(), 3);
    for id in ids {
        assert!(me.writer.resolve(id).await.unwrap().is_some(), "{id}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_withdrawn_does_not_stand_for_the_one_that_is_sent_next() {
    let me = World::new(Profile::S3, 10).process(Via::Direct);
    let (table, sent) = (me.create("t").await, Sent::default());
    let edits = vec![edit(table, me.staged(table).await)];
    let object = || async { Err(Error::InvalidInput("not yet".to_owned())) }.boxed();
    let call = async {
        me.writer.commit_if(edits.clone(), &object).await.unwrap_err();
        me.writer.commit(edits).await.unwrap()
    };
    let saved = sent.watch(call).await;
    assert_eq!(sent.inspect(<[_]>::to_vec), [saved.id]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_resolved_in_few_requests_until_its_history_is_trimmed() {
    for lands in [true, false] {
        let world = World::new(Profile::Express, 6);
        let (me, other) = (world.process(Via::Direct), world.process(Via::Direct));
        let table = me.create("t").await;
        me.append(&[table]).await.unwrap();
        let append = edit(table, me.staged(table).await);
        cut_off(&me, lands);
        let id = unknown(me.writer.commit(vec![append]).await);
        for count in 0..2000 {
            other.append(&[table]).await.unwrap();
            if count == 1000 {
                fence(&other, table.into()).await;
            }
        }
        let resolver = world.process(Via::Direct);
        let version = resolver.writer.resolve(id).await.unwrap().map(|mark| mark.version);
        assert_eq!(version, lands.then_some(2));
        assert!(resolver.bucket.take_counts().gets < 300, "it read the whole history");

        let head = other.logs.log(table).refresh().await.unwrap();
        let floor = codec::encode(&Floor::At(head.state.checkpoints.newest().unwrap()));
        world.memory.put(&layout::floor(table.into(), 0), floor).await.unwrap();
        other.append(&[table]).await.unwrap();
        let late = world.process(Via::Direct).writer.resolve(id).await;
        assert!(matches!(late, Err(Error::Indeterminate(_))), "{late:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_has_only_been_created_answers_for_its_trimmed_log() {
    let world = World::new(Profile::Express, 11);
    let (me, other) = (world.process(Via::Direct), world.process(Via::Direct));
    let created = me.writer.create_table("t", ledgerline_kit::definition()).await.unwrap();
    let table = created.id.table;
    let append = edit(table, me.staged(table).await);
    cut_off(&me, false);
    let unsaved = unknown(me.writer.commit(vec![append]).await);
    for _ in 0..50 {
        fence(&other, table.into()).await;
    }
    let head = other.logs.log(table).refresh().await.unwrap();
    let floor = codec::encode(&Floor::At(head.state.checkpoints.newest().unwrap()));
    world.memory.put(&layout::floor(table.into(), 0), floor).await.unwrap();
    other.append(&[table]).await.unwrap();
    let resolver = world.process(Via::Direct).writer;
    assert_eq!(resolver.resolve(created.id).await, Ok(Some(created.marks[0])));
    assert_eq!(resolver.resolve(unsaved).await, Ok(None));
}

/// Does what a later release would: gives the table a writer feature.
async fn upgrade(world: &World, table: TableId) {
    let Process { writer, .. } = world.process(Via::Direct);
    let writer_features = vec!["hovercraft".to_owned()];
    let definition = Definition { revision: 1, writer_features, ..ledgerline_kit::definition() };
    let definition = Some(Arc::new(definition));
    let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
    let own = writer.commit(vec![edit(table, alter.clone())]).await;
    assert!(matches!(own, Err(Error::Unsupported(_))), "{own:?}");
    world.commit_as_a_later_release(table, alter).await;
}

#[tokio::test(start_paused = true)]
async fn a_release_that_lacks_a_writer_feature_adds_nothing_to_the_table() {
    for via in [Via::Direct, Via::Inbox, Via::Auto] {
        let world = World::new(Profile::S3, 7);
        let table = world.process(Via::Direct).create("t").await;
        sleep(Duration::from_secs(2)).await;
        upgrade(&world, table).await;
        world.start_relay("r").await;
        // The receipt for the table's creation is written meanwhile.
        sleep(Duration::from_secs(5)).await;
        let folder = format!("tables/{table}/");
        let objects = async || {
            let listed = world.memory.list(&folder, None).await.unwrap();
            listed.iter().filter(|it| !it.key.contains("/permits/")).count()
        };
        let before = objects().await;

        let actions =
            [claim(1), Action::Fence(Fence::default()), Action::Unpin(1), Action::Nothing];
        for action in actions {
            let refused = world.process(via).writer.record(table.into(), action).await;
            assert!(matches!(refused, Err(Error::Unsupported(_))), "{via:?}: {refused:?}");
        }
        let me = world.process(via);
        let log = me.logs.log(me.writer.table_id("t").await.unwrap());
        let append = edit(table, me.staged(table).await);
        for error in [
            me.writer.commit(vec![append]).await.err(),
            me.writer.commit_record(table.into(), claim(1)).await.err(),
            me.writer.drop_table("t").await.err(),
            me.writer.checkpoint(&log, &log.refresh().await.unwrap()).await.err(),
        ] {
            assert!(matches!(error, Some(Error::Unsupported(_))), "{via:?}: {error:?}");
        }
        me.logs.view(table, Target::Latest).await.unwrap();
        assert_eq!(objects().await, before);
    }
}
