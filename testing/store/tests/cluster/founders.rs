//! Nothing starts a second store beside the one that has the data.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    BINARY, Cluster, Objects, assert_not_forgotten, copy_folder, create, eventually, get,
};

async fn lone_founder_returns(with_old_disk: bool) {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    create(&cluster.client(1), "early", "saved").await.unwrap();
    let backup = cluster.dir.path().join("backup");
    fs::create_dir(&backup).unwrap();
    if with_old_disk {
        cluster.kill(&[1]).await;
        copy_folder(&cluster.folder(1), &backup);
        cluster.run("up").await;
    }
    cluster.info = cluster.run("add --nodes 2").await;
    eventually("three replicas", async || cluster.has_voters(&[1, 2, 3]).await).await;
    create(&cluster.client(1), "late", "saved").await.unwrap();

    cluster.kill(&[1]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    fs::rename(backup, cluster.folder(1)).unwrap();
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    cluster.start(1, |_| {}).await;
    assert_not_forgotten(&cluster.client(1), "late").await;
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.run("up").await;
    assert_eq!(get(&cluster.client(1), "late").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn the_founder_of_a_grown_cluster_may_lose_its_disk() {
    lone_founder_returns(false).await;
}

#[tokio::test]
async fn the_founder_of_a_grown_cluster_may_return_to_when_it_was_alone() {
    lone_founder_returns(true).await;
}

/// Nodes 1 to 3 are lost one by one, and their only shard ends up on nodes 4 to 6, which then freeze.
async fn lose_first_holders(cluster: &Cluster) {
    create(&cluster.client(1), "key", "saved").await.unwrap();
    for lost in 1..=3 {
        cluster.kill(&[lost]).await;
        fs::remove_dir_all(cluster.folder(lost)).unwrap();
        eventually("the copy", async || {
            let held = futures::future::join_all((lost + 1..=6).map(|node| cluster.replicas(node)));
            held.await.concat().iter().any(|replica| {
                let voters = replica["members"]["voters"].as_array().unwrap();
                voters.len() == 3 && voters[0].as_u64() > Some(lost as u64)
            })
        })
        .await;
    }
    (4..=6).for_each(|node| cluster.signal(node, Signal::STOP));
}

async fn first_holders_are_replaced(mut cluster: Cluster) {
    lose_first_holders(&cluster).await;
    for node in 1..=3 {
        cluster.start(node, |_| {}).await;
    }
    assert_not_forgotten(&cluster.client(1), "key").await;
    (4..=6).for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.run("up").await;
    for node in 1..=6 {
        assert_eq!(get(&cluster.client(node), "key").await.unwrap().unwrap(), "saved");
    }
}

#[tokio::test]
async fn the_replacements_of_all_founders_found_nothing() {
    let mut cluster = Cluster::up("--nodes 3 --shards 1 --dead-after 2s").await;
    let first_nodes = cluster.info["nodes"].clone();
    cluster.info = cluster.run("add --nodes 3").await;
    // Even a command that was noted down before the cluster grew will do.
    (0..3).for_each(|at| cluster.info["nodes"][at] = first_nodes[at].clone());
    first_holders_are_replaced(cluster).await;
}

#[tokio::test]
async fn nor_do_those_of_a_shards_first_holders() {
    first_holders_are_replaced(Cluster::up("--nodes 6 --shards 1 --dead-after 2s").await).await;
}

fn forget_later_nodes(words: &mut Vec<String>) {
    let flag = words.iter().position(|word| word == "--added-file").unwrap();
    words.drain(flag..flag + 2);
}

fn store(words: &str, folder: &Path) -> Output {
    let mut command = Command::new(BINARY);
    command.arg("store").args(words.split(' ')).arg("--dir").arg(folder).output().unwrap()
}

/// For long enough to hold many elections.
async fn assert_serves_nothing(cluster: &Cluster) {
    let client = cluster.client(1);
    let put = tokio::time::timeout(Duration::from_secs(8), create(&client, "new", "")).await;
    assert!(!matches!(put, Ok(Ok(()))));
    assert_not_forgotten(&client, "key").await;
}

#[tokio::test]
async fn a_store_is_founded_once_and_not_again_when_every_disk_is_lost() {
    let mut cluster = Cluster::up("--shards 1").await;
    cluster.kill(&[1, 2, 3]).await;
    for node in 1..=3 {
        assert!(!store("found", &cluster.folder(node)).status.success());
        fs::remove_dir_all(cluster.folder(node).join("data")).unwrap();
        cluster.start(node, |_| {}).await;
    }
    assert_serves_nothing(&cluster).await;
}

#[tokio::test]
async fn a_lone_node_on_an_empty_folder_says_how_to_found_a_store() {
    let cluster = Cluster::up("--nodes 1").await;
    cluster.kill(&[1]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    let output = cluster.command("up").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("store found --dir"), "{output:?}");
    assert!(store("found", &cluster.folder(1)).status.success());
    cluster.run("up").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
}

#[tokio::test]
async fn two_empty_disks_elect_the_third_only_once_the_loss_is_accepted() {
    let mut cluster = Cluster::up("--shards 1").await;
    create(&cluster.client(1), "early", "saved").await.unwrap();
    cluster.run("restart --node 3").await;
    cluster.kill(&[3]).await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    cluster.kill(&[1, 2]).await;
    (1..=2).for_each(|node| fs::remove_dir_all(cluster.folder(node)).unwrap());
    for node in 1..=3 {
        cluster.start(node, |_| {}).await;
    }
    assert_serves_nothing(&cluster).await;
    cluster.kill(&[1]).await;
    cluster.start(1, |words| words.push("--accept-loss".into())).await;
    cluster.run("up").await;
    assert_eq!(get(&cluster.client(2), "early").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn a_cluster_of_two_may_lose_either_disk() {
    let cluster = Cluster::up("--nodes 2 --shards 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    for node in [1, 2] {
        cluster.kill(&[1, 2]).await;
        fs::remove_dir_all(cluster.folder(node)).unwrap();
        cluster.run("up").await;
    }
    assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn an_old_disk_and_two_empty_ones_that_know_of_no_later_node_serve_nothing() {
    let mut cluster = Cluster::up("--nodes 3 --shards 1 --dead-after 2s").await;
    let backup = cluster.dir.path().join("backup");
    cluster.kill(&[1]).await;
    copy_folder(&cluster.folder(1), &backup);
    cluster.run("up").await;
    cluster.info = cluster.run("add --nodes 3").await;
    lose_first_holders(&cluster).await;
    fs::rename(backup, cluster.folder(1)).unwrap();
    for node in 1..=3 {
        cluster.start(node, forget_later_nodes).await;
    }
    assert_serves_nothing(&cluster).await;
    (4..=6).for_each(|node| cluster.signal(node, Signal::CONT));
    for client in (1..=3).map(|node| cluster.client(node)) {
        eventually("the real store", async || matches!(get(&client, "key").await, Ok(Some(_))))
            .await;
    }
}

/// Someone founds the store again by mistake.
/// With two later nodes, a lost founder stays a voter, and the real leader writes to its replacement.
async fn found_a_second_store() -> Cluster {
    let mut cluster = Cluster::up("--nodes 3 --shards 1 --dead-after 2s").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    cluster.info = cluster.run("add --nodes 2").await;
    cluster.kill(&[2]).await;
    let has_moved = async || {
        let held = [cluster.replicas(4).await, cluster.replicas(5).await].concat();
        let voters = |it: &Value| it["members"]["voters"].as_array().unwrap().clone();
        held.iter().map(voters).any(|it| it.len() == 3 && !it.contains(&2.into()))
    };
    eventually("one move", has_moved).await;
    cluster.kill(&[3]).await;
    let knows = async |node| {
        cluster.replicas(node).await.iter().any(|it| it["members"]["voters"] == json!([1, 4, 5]))
    };
    eventually("another", async || knows(4).await && knows(5).await).await;
    cluster.kill(&[1]).await;
    (4..=5).for_each(|node| cluster.signal(node, Signal::STOP));
    found_again(&mut cluster).await;
    cluster
}

async fn found_again(cluster: &mut Cluster) {
    for node in 1..=3 {
        fs::remove_dir_all(cluster.folder(node)).ok();
        assert!(store("found", &cluster.folder(node)).status.success());
        cluster.start(node, forget_later_nodes).await;
    }
    let client = cluster.client(1);
    eventually("a second store", async || get(&client, "key").await.is_ok()).await;
    Objects(0..100, 1).write(&client).await;
}

/// Neither store takes anything from the other, the second stops answering for the first, and the
/// first serves everywhere once the second's folders are emptied.
async fn assert_real_store_prevails(cluster: &mut Cluster, real: &[usize]) {
    real.iter().for_each(|node| cluster.signal(*node, Signal::CONT));
    eventually("a refusal", async || cluster.ask("GET", "key", &[], "").await == 503).await;
    // Longer than a replica stays after it is told that its shard has moved.
    tokio::time::sleep(Duration::from_secs(7)).await;
    let is_real = |it: &Value| it["last_index"].as_u64() < Some(100);
    for client in real.iter().map(|node| cluster.client(*node)) {
        eventually("the key", async || get(&client, "key").await.map(Option::unwrap).is_ok()).await;
        eventually("an answer", async || {
            get(&client, &Objects::key(0)).await.map(|found| assert_eq!(found, None)).is_ok()
        })
        .await;
    }
    assert!(!cluster.replicas(1).await.iter().all(is_real), "the second store's data is gone");

    cluster.kill(&[1, 2, 3]).await;
    for node in 1..=3 {
        fs::remove_dir_all(cluster.folder(node)).unwrap();
        cluster.start(node, |_| {}).await;
    }
    let client = cluster.client(1);
    eventually("the real store", async || matches!(get(&client, "key").await, Ok(Some(_)))).await;
    eventually("no other log", async || cluster.replicas(1).await.iter().all(is_real)).await;
}

#[tokio::test]
async fn a_second_stores_log_does_not_pass_for_the_real_one() {
    assert_real_store_prevails(&mut found_a_second_store().await, &[4, 5]).await;
}

#[tokio::test]
async fn a_shard_does_not_go_back_to_a_founder_that_is_of_a_second_store() {
    let mut cluster = found_a_second_store().await;
    cluster.signal(1, Signal::STOP);
    let refusals = || (cluster.log(4) + &cluster.log(5)).matches("cannot take a replica").count();
    let before = refusals();
    (4..=5).for_each(|node| cluster.signal(node, Signal::CONT));
    eventually("a try", async || refusals() > before).await;
    assert_eq!(cluster.replicas(4).await[0]["members"]["voters"], json!([1, 4, 5]));
    cluster.signal(1, Signal::CONT);
    assert_real_store_prevails(&mut cluster, &[4, 5]).await;
}

#[tokio::test]
async fn a_second_store_that_has_moved_its_shard_takes_no_replica_from_the_real_one() {
    let mut cluster = Cluster::up("--nodes 3 --shards 1 --dead-after 2s").await;
    cluster.info = cluster.run("add --nodes 4").await;
    cluster.kill(&[7]).await;
    fs::remove_dir_all(cluster.folder(7)).unwrap();
    lose_first_holders(&cluster).await;
    found_again(&mut cluster).await;
    cluster.start(7, forget_later_nodes).await;
    cluster.kill(&[3]).await;
    eventually("a move", async || cluster.has_voters(&[1, 2, 7]).await).await;
    cluster.kill(&[7]).await;
    cluster.start(3, forget_later_nodes).await;
    assert_real_store_prevails(&mut cluster, &[4, 5, 6]).await;
}

#[tokio::test]
async fn a_replacement_that_was_founded_by_mistake_joins_the_store() {
    let cluster = Cluster::up("--shards 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    for node in 1..=3 {
        cluster.kill(&[node]).await;
        fs::remove_dir_all(cluster.folder(node)).unwrap();
        assert!(store("found", &cluster.folder(node)).status.success());
        cluster.run("up").await;
    }
    assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn one_disk_of_an_earlier_store_neither_joins_nor_stops_the_present_one() {
    let mut cluster = Cluster::up("--shards 1").await;
    Objects(100..300, 1).write(&cluster.client(1)).await;
    cluster.kill(&[1, 2, 3]).await;
    let earlier = cluster.dir.path().join("earlier");
    copy_folder(&cluster.folder(3), &earlier);
    found_again(&mut cluster).await;
    cluster.run("up").await;
    cluster.kill(&[3]).await;
    fs::remove_dir_all(cluster.folder(3)).unwrap();
    fs::rename(earlier, cluster.folder(3)).unwrap();
    cluster.start(3, |_| {}).await;
    eventually("a complaint", async || cluster.log(1).contains("another store")).await;
    Objects(0..100, 1).verify(&cluster.client(1)).await;
    assert_not_forgotten(&cluster.client(3), &Objects::key(0)).await;
}

#[tokio::test]
async fn a_replacement_does_not_join_a_stray_node_that_calls_it_first() {
    let mut cluster = Cluster::up("--shards 4").await;
    cluster.info = cluster.run("add --nodes 1").await;
    eventually("a move", async || !cluster.replicas(4).await.is_empty()).await;
    cluster.kill(&[1, 2, 3, 4]).await;
    for node in 1..=3 {
        fs::remove_dir_all(cluster.folder(node)).unwrap();
        assert!(store("found", &cluster.folder(node)).status.success());
        cluster.start(node, forget_later_nodes).await;
    }
    cluster.await_health(&[1, 2, 3]).await;
    let present = cluster.status(2).await["store"].clone();
    cluster.kill(&[1, 2, 3]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    cluster.start(4, |_| {}).await;
    cluster.start(1, forget_later_nodes).await;
    assert_serves_nothing(&cluster).await;
    for node in 2..=3 {
        cluster.start(node, forget_later_nodes).await;
    }
    cluster.await_health(&[1, 2, 3]).await;
    assert_eq!(cluster.status(1).await["store"], present);
}

/// An earlier release leaves the same folder, but for this file.
fn forget_identity(cluster: &Cluster, node: usize) {
    fs::remove_file(cluster.folder(node).join("identity")).unwrap();
}

#[tokio::test]
async fn an_empty_folder_that_an_earlier_release_has_used_joins_the_store() {
    let mut cluster = Cluster::up("--shards 1").await;
    cluster.kill(&[1, 2, 3]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    cluster.start(1, |_| {}).await;
    cluster.kill(&[1]).await;
    forget_identity(&cluster, 1);
    cluster.run("up").await;
    assert_eq!(cluster.status(1).await["store"], cluster.status(2).await["store"]);
}

#[tokio::test]
async fn a_folder_that_an_earlier_release_has_filled_keeps_to_its_store() {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    for key in ["first", "second"] {
        create(&cluster.client(1), key, "saved").await.unwrap();
    }
    cluster.kill(&[1]).await;
    forget_identity(&cluster, 1);
    cluster.start(1, |_| {}).await;
    assert_eq!(cluster.status(1).await["store"], "0".repeat(16));
    cluster.await_health(&[1]).await;
    assert_eq!(get(&cluster.client(1), "second").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn a_lone_founder_gets_no_company_that_its_command_does_not_name() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "store serve --secret s --peers 127.0.0.1:1 --id 2 --listen nowhere --dir";
    let output = Command::new(BINARY).args(flags.split(' ')).arg(folder.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("--added"), "{output:?}");
}

#[tokio::test]
async fn a_copy_of_a_clusters_folder_leaves_the_original_alone() {
    let (cluster, copy) = (Cluster::up("--nodes 1").await, tempfile::tempdir().unwrap());
    fs::copy(cluster.dir.path().join("cluster.json"), copy.path().join("cluster.json")).unwrap();
    let run = |verb, dir| Command::new(BINARY).args(["cluster", verb, "--dir"]).arg(dir).output();
    for verb in ["down", "up", "add"] {
        let output = run(verb, copy.path()).unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("runs only there"), "{output:?}");
    }
    create(&cluster.client(1), "key", "saved").await.unwrap();
    let link = copy.path().join("link");
    std::os::unix::fs::symlink(cluster.dir.path(), &link).unwrap();
    assert!(run("status", &link).unwrap().status.success());
}
