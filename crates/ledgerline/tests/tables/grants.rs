//! Grants beside renames, drops, restores, repairs and late requests.

use std::time::Duration;

use ledgerline::grants::{Grant, Grantee, LEASE, On, Right};
use ledgerline::{Error, Lake, Target, VacuumOptions};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_format::grants::{GrantEdit, Privilege, Scope};
use ledgerline_format::{Action, LogId, Refusal, layout};
use tokio::time::{Instant, sleep};

use crate::World;

fn reads(user: &str, table: &str) -> Vec<Grant> {
    Grant::rights(&[Right::Read], &[On::Table(table.into())], &[user.into()], &[])
}

async fn listed(lake: &Lake) -> Vec<(String, String)> {
    let grants = lake.grants().await.unwrap().into_iter();
    grants.map(|it| (it.grantee, it.object.unwrap_or_default())).collect()
}

fn pair(user: &str, table: &str) -> (String, String) {
    (user.to_owned(), table.to_owned())
}

#[tokio::test(start_paused = true)]
async fn a_grant_follows_its_table_and_no_restore_or_undrop_revives_one() {
    let world = World::new(1);
    let (table, lake) = (world.table("a", &[&[(1, 1)]]).await, world.lake());
    lake.grant(&[reads("ada", "a"), reads("bob", "a")].concat()).await.unwrap();
    let before = table.view(Target::Latest).await.unwrap();
    table.append(crate::rows(&[(2, 2)])).await.unwrap();
    let began = Instant::now();
    lake.revoke(&reads("bob", "a")).await.unwrap();
    assert!(began.elapsed() > LEASE);
    table.restore(before.version()).await.unwrap();
    lake.rename_table("a", "b").await.unwrap();
    world.table("a", &[]).await;
    assert_eq!(listed(&world.lake()).await, [pair("ada", "b")]);

    lake.drop_table("b").await.unwrap();
    lake.undrop_table("b", None).await.unwrap();
    assert_eq!(listed(&world.lake()).await, []);
    let history = lake.grant_history().await.unwrap().into_iter();
    let history =
        Vec::from_iter(history.map(|it| format!("{} {}", it.operation, it.grant.grantee)));
    assert_eq!(history, ["revoke ada", "revoke bob", "grant bob", "grant ada"]);
}

#[tokio::test(start_paused = true)]
async fn a_right_reaches_down_and_never_sideways() {
    let world = World::new(2);
    let (id, lake) = (world.table("t", &[]).await.id(), world.lake());
    let sales = On::Namespace("sales".into());
    lake.grant(&Grant::rights(&[Right::Write], &[sales], &[], &["ada".into()])).await.unwrap();
    lake.grant(&Grant::members("ada", &["bob".into()])).await.unwrap();
    lake.grant(&reads("ada", "t")).await.unwrap();
    let grants = &lake.logs().lake().refresh().await.unwrap().state.catalog.grants;
    let (ada, bob) = (grants.of(&"ada".into()), grants.of(&"bob".into()));
    assert!(
        bob.allow(Right::Read, &["sales"], None) && bob.allow(Right::Write, &["sales", "eu"], None)
    );
    assert!(
        !bob.allow(Right::Create, &["sales"], None) && !bob.allow(Right::Manage, &["sales"], None)
    );
    assert!(!bob.allow(Right::Read, &["sales2"], None) && !bob.allow(Right::Read, &[], Some(id)));
    assert!(ada.allow(Right::Read, &["x"], Some(id)) && !ada.allow(Right::Write, &["x"], Some(id)));
    assert!(!ada.allow(Right::Read, &["sales"], None), "a user is not the group of its name");
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_lands_late_undoes_no_revocation() {
    let world = World::new(3);
    let (id, lake) = (world.table("t", &[]).await.id(), world.lake());
    lake.grant(&reads("ada", "t")).await.unwrap();
    let seen = lake.logs().lake().refresh().await.unwrap().state.position;
    lake.revoke(&reads("ada", "t")).await.unwrap();
    let add = vec![(Grantee::User("ada".into()), Privilege::Right(Scope::Table(id), Right::Read))];
    let late = GrantEdit::Change { add, remove: Vec::new(), seen, site: None, by: None };
    let answer = lake.writer().record(LogId::Lake, Action::Grants(late.into())).await.unwrap();
    assert_eq!(answer, Err(Refusal::Outrun));
    assert!(matches!(lake.revoke(&reads("ada", "t")).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn racing_administrators_lose_no_change_and_grants_outlast_the_logs_trim() {
    let world = World::new(4);
    world.table("t", &[]).await;
    let administer = async |n: usize| {
        let lake = world.lake();
        for round in 0..4 {
            lake.grant(&reads(&format!("{n}-{round}"), "t")).await.unwrap();
        }
        for round in 0..3 {
            lake.revoke(&reads(&format!("{n}-{round}"), "t")).await.unwrap();
        }
    };
    futures::future::join_all((0..5).map(administer)).await;
    for _ in 0..3 {
        sleep(Duration::from_hours(1)).await;
        world.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    }
    assert!(world.bucket.get(&layout::segment(LogId::Lake, 3), None).await.unwrap().is_none());
    let expected = Vec::from_iter((0..5).map(|n| pair(&format!("{n}-3"), "t")));
    assert_eq!(listed(&world.lake()).await, expected);
    assert_eq!(world.lake().grant_history().await.unwrap().len(), 35);
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_loses_a_revocation_suspends_all_grants() {
    for later_grants in [0, 1, 12] {
        let world = World::new(5);
        world.table("t", &[]).await;
        let lake = world.lake();
        lake.grant(&reads("ada", "t")).await.unwrap();
        lake.revoke(&reads("ada", "t")).await.unwrap();
        let lost = lake.logs().lake().refresh().await.unwrap().state.catalog.grants.clone();
        let mut position = 0;
        let log = lake.logs().lake();
        while let Some(segment) = log.segment(position + 1, Hedging::Normal).await.unwrap() {
            position += 1;
            if format!("{:?}", segment.records).contains("remove: [(") {
                break;
            }
        }
        assert_eq!(lost.count(), 0);
        for n in 0..later_grants {
            lake.grant(&reads(&format!("user {n}"), "t")).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        lake.close().await;
        world.bucket.delete(&[layout::segment(LogId::Lake, position)]).await.unwrap();

        let report = ledgerline_repair::repair(world.lake().writer(), false).await.unwrap();
        assert!(report.repaired.iter().any(|it| it.contains("grants are suspended")), "{report:?}");
        assert!(world.lake().are_grants_suspended().await.unwrap());
        let from_a_checkpoint = listed(&world.lake()).await;
        world.bucket.delete(&[layout::hint(LogId::Lake)]).await.unwrap();
        assert_eq!(listed(&world.lake()).await, from_a_checkpoint);
        world.lake().grant(&reads("bob", "t")).await.unwrap();
        assert!(world.lake().are_grants_suspended().await.unwrap());
        world.lake().confirm_grants().await.unwrap();
        assert!(!world.lake().are_grants_suspended().await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_finds_no_grant_bars_one_that_is_on_its_way() {
    let world = World::new(6);
    let (id, lake) = (world.table("t", &[]).await.id(), world.lake());
    lake.grant(&reads("bob", "t")).await.unwrap();
    let seen = lake.logs().lake().refresh().await.unwrap().state.position;
    let both = [reads("ada", "t"), reads("bob", "t")].concat();
    assert!(matches!(lake.revoke(&both).await, Err(Error::NotFound(_))));
    let add = vec![(Grantee::User("ada".into()), Privilege::Right(Scope::Table(id), Right::Read))];
    let late = GrantEdit::Change { add, remove: Vec::new(), seen, site: None, by: None };
    let answer = lake.writer().record(LogId::Lake, Action::Grants(late.into())).await.unwrap();
    assert_eq!(answer, Err(Refusal::Outrun));
    assert_eq!(listed(&lake).await, [pair("bob", "t")]);
    assert_eq!(lake.grant_history().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_creators_grant_undoes_no_revocation_and_minds_no_other() {
    for since in ["another's revocation", "its own", "a bar", "no right to create", "an undrop"] {
        let world = World::new(7);
        let lake = world.lake();
        let creates = Grant::rights(&[Right::Create], &[On::Lake], &["ada".into()], &[]);
        lake.grant(&creates).await.unwrap();
        let id = world.table("t", &[]).await.id();
        let manages =
            Grant::rights(&[Right::Manage], &[On::Table("t".into())], &["ada".into()], &[]);
        match since {
            "another's revocation" | "its own" => {
                let grant = if since == "its own" { manages } else { reads("bob", "t") };
                lake.grant(&grant).await.unwrap();
                lake.revoke(&grant).await.unwrap();
            }
            "a bar" => assert!(lake.revoke(&manages).await.is_err()),
            "no right to create" => lake.revoke(&creates).await.unwrap(),
            _ => {
                lake.drop_table("t").await.unwrap();
                let dropped = Instant::now();
                lake.undrop_table("t", None).await.unwrap();
                assert!(dropped.elapsed() > LEASE, "a catalog may go by the table's old grants");
            }
        }
        let is_granted = world.lake().grant_to_creator(id, "ada".into()).await.is_ok();
        assert_eq!(is_granted, since == "another's revocation", "{since}");
        assert_eq!(listed(&lake).await.contains(&pair("ada", "t")), is_granted, "{since}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lake_with_no_marker_gets_one_by_which_its_copies_are_told() {
    let world = World::new(8);
    world.table("t", &[]).await;
    let lose_marker = async || world.bucket.delete(&[layout::MARKER.to_owned()]).await.unwrap();
    lose_marker().await;
    world.lake().grant(&reads("ada", "t")).await.unwrap();
    assert!(!world.lake().are_grants_suspended().await.unwrap());
    lose_marker().await;
    assert!(world.lake().are_grants_suspended().await.unwrap());
}
