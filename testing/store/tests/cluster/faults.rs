//! Nodes that die, freeze, get cut off, and come and go.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use object_store::aws::AmazonS3;
use object_store::{Error, ObjectStoreExt};
use rustix::process::Signal;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Objects, create, eventually, get};

/// Writers race to claim the positions of a log, through random nodes. Whatever one of them is
/// told of a position must hold for ever after.
async fn race_for_positions(
    cluster_clients: &[AmazonS3],
    faults: impl Future<Output = ()>,
) -> Vec<(String, String)> {
    let any = || &cluster_clients[rand::random_range(0..cluster_clients.len())];
    let done = Cell::new(false);
    let writer = async |writer: usize| {
        let (name, mut told) = (writer.to_string(), Vec::new());
        while !done.get() {
            let key = format!("log/{}/{}", writer % 8, told.len());
            let claim = timeout(Duration::from_secs(1), create(any(), &key, name.clone())).await;
            let owner = match claim {
                Ok(Ok(())) => Some(name.clone()),
                Ok(Err(Error::AlreadyExists { .. })) => get(any(), &key).await.ok().map(|found| {
                    String::from_utf8(found.expect("a claimed key is missing").into()).unwrap()
                }),
                _ => None,
            };
            match owner {
                Some(owner) => told.push((key, owner)),
                None => sleep(Duration::from_millis(20)).await,
            }
        }
        told
    };
    let faults = async {
        faults.await;
        done.set(true);
    };
    tokio::join!(join_all((0..24).map(writer)), faults).0.concat()
}

async fn verify(client: &AmazonS3, told: &[(String, String)]) {
    assert!(told.len() > 100, "only {} claims were answered", told.len());
    for claims in told.chunks(32) {
        let check = async |(key, owner): &(String, String)| {
            assert_eq!(get(client, key).await.unwrap(), Some(owner.clone().into()), "{key}");
        };
        join_all(claims.iter().map(check)).await;
    }
}

#[tokio::test]
async fn claims_survive_kills_and_freezes() {
    let cluster = Cluster::up("--nodes 4 --shards 4").await;
    let clients: Vec<_> = (1..=4).map(|node| cluster.client(node)).collect();
    let faults = async {
        for node in 1..=3 {
            // Every shard must take writes while the node is away.
            cluster.signal(node, Signal::STOP);
            Objects(100 * node..100 * node + 30, 10).write(&clients[3]).await;
            cluster.signal(node, Signal::CONT);
            cluster.kill(&[node % 3 + 1]).await;
            Objects(100 * node..100 * node + 30, 10).verify(&clients[3]).await;
            cluster.run("up").await;
        }
        cluster.kill(&[1, 2, 3, 4]).await;
        cluster.run("up").await;
    };
    let told = race_for_positions(&clients, faults).await;
    verify(&cluster.client(1), &told).await;
}

#[tokio::test]
async fn a_dead_nodes_shards_move_and_new_nodes_take_a_share() {
    let mut cluster = Cluster::up("--nodes 4 --shards 6 --dead-after 3s").await;
    let (clients, objects) = ([cluster.client(2), cluster.client(3)], Objects(0..60, 50_000));
    objects.write(&clients[0]).await;
    let faults = async {
        cluster.kill(&[1]).await;
        eventually("the copies", async || {
            let replicas = cluster.replicas(2).await;
            replicas.len() == 6
                && replicas.iter().all(|r| r["members"]["voters"] == json!([2, 3, 4]))
        })
        .await;
        cluster.info = cluster.run("add --nodes 2").await;
        eventually("an even spread", async || {
            let held = join_all((2..=6).map(|node| cluster.replicas(node))).await;
            held.iter().all(|replicas| (3..=4).contains(&replicas.len()))
                && held.concat().len() == 18
        })
        .await;
    };
    let told = race_for_positions(&clients, faults).await;
    cluster.run("up").await; // Node 1 returns, with shards that are no longer its own.
    cluster.kill(&[2]).await;
    objects.verify(&cluster.client(1)).await;
    verify(&cluster.client(6), &told).await;
}

#[tokio::test]
async fn a_slow_disk_loses_its_leaders_and_then_its_replicas_until_it_recovers() {
    let mut cluster = Cluster::up("--nodes 4 --shards 8 --dead-after 3s").await;
    let (clients, objects) = ([cluster.client(2), cluster.client(3)], Objects(0..60, 5000));
    objects.write(&clients[0]).await;
    cluster.kill(&[1]).await;
    cluster.start(1, |words| words.push("--sync-delay=900ms".to_owned())).await;
    let held_by_1 = async |cluster: &Cluster| {
        let replicas = cluster.replicas(2).await;
        let has_1 = |voters: &serde_json::Value| voters.as_array().unwrap().contains(&json!(1));
        (replicas.len(), replicas.iter().filter(|it| has_1(&it["members"]["voters"])).count())
    };
    let faults = eventually("the move", async || held_by_1(&cluster).await == (8, 0));
    let told = race_for_positions(&clients, faults).await;

    // Now it holds the least, and is idle. Nothing comes back until its disk is well.
    sleep(Duration::from_secs(15)).await;
    assert_eq!(held_by_1(&cluster).await, (8, 0));
    cluster.kill(&[1]).await;
    cluster.run("up").await;
    eventually("its share", async || held_by_1(&cluster).await.1 > 0).await;
    objects.verify(&cluster.client(1)).await;
    verify(&cluster.client(4), &told).await;
}

#[tokio::test]
async fn a_starved_node_leads_nothing_until_it_is_fed() {
    let cluster = Cluster::up("--shards 6").await;
    let clients = [cluster.client(2), cluster.client(3)];
    let leaders = async || {
        Vec::from_iter(cluster.replicas(2).await.iter().map(|replica| replica["leader"].as_u64()))
    };
    eventually("its share", async || leaders().await.contains(&Some(1))).await;
    let starve = async {
        loop {
            cluster.signal(1, Signal::STOP);
            let wakes = scopeguard::guard((), |()| cluster.signal(1, Signal::CONT));
            sleep(Duration::from_millis(270)).await;
            drop(wakes);
            sleep(Duration::from_millis(30)).await;
        }
    };
    let watch = async {
        let is_known = async || {
            cluster.replicas(1).await[0]["fitness"]["lost_percent"].as_u64() > Some(60)
                && leaders().await.iter().all(|leader| *leader > Some(1))
        };
        eventually("the handover", is_known).await;
        // Longer than a node is remembered to have been starved.
        for _ in 0..120 {
            sleep(Duration::from_millis(100)).await;
            assert!(!leaders().await.contains(&Some(1)), "a shard went back");
        }
    };
    let faults = async {
        tokio::select! {
            () = starve => {}
            () = watch => {}
        }
    };
    let told = race_for_positions(&clients, faults).await;
    eventually("its share", async || leaders().await.contains(&Some(1))).await;
    verify(&cluster.client(1), &told).await;
}

/// Forwards to `target` while `open` is true, and swallows everything otherwise.
async fn proxy(target: String, open: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (target, mut open) = (target.clone(), open.clone());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.ok()?;
                tokio::select! {
                    biased;
                    _ = open.wait_for(|open| !open) => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return None,
                }
                open.wait_for(|open| *open).await.ok().map(drop)
            });
        }
    });
    address
}

#[tokio::test]
async fn a_leader_that_is_cut_off_gives_no_stale_answer() {
    let mut cluster = Cluster::up("--shards 1").await;
    let connected = watch::Sender::new(true);
    cluster.kill(&[1, 2, 3]).await;
    for from in 1..=3 {
        let mut peers = Vec::new();
        for to in 1..=3 {
            let address = cluster.endpoint(to).replace("http://", "");
            let crosses = (from == 1) != (to == 1);
            peers.push(if crosses { proxy(address, connected.subscribe()).await } else { address });
        }
        let reroute = |words: &mut Vec<String>| {
            let flag = words.iter().position(|word| word == "--peers").unwrap();
            words[flag + 1] = peers.join(",");
        };
        cluster.start(from, reroute).await;
    }
    let (lonely, majority) = (cluster.client(1), cluster.client(2));
    create(&majority, "key", "old").await.unwrap();
    eventually("node 1 to lead", async || cluster.replicas(1).await[0]["leader"] == 1).await;

    // Frozen, it does not even see time pass while the others replace it.
    connected.send_replace(false);
    cluster.signal(1, Signal::STOP);
    majority.put(&"key".into(), "new".into()).await.unwrap();
    cluster.signal(1, Signal::CONT);
    let answer = timeout(Duration::from_secs(2), get(&lonely, "key")).await;
    assert!(!matches!(answer, Ok(Ok(_))), "{answer:?}");
    connected.send_replace(true);
    assert_eq!(get(&lonely, "key").await.unwrap().unwrap(), "new");
}

#[tokio::test]
async fn a_witness_in_a_later_term_gives_a_deposed_leader_away() {
    let mut cluster = Cluster::up("--nodes 4 --shards 1").await;
    let connected = watch::Sender::new(true);
    cluster.kill(&[1, 2, 3]).await;
    for from in 1..=3 {
        let mut peers = Vec::new();
        for to in 1..=4 {
            let address = cluster.endpoint(to).replace("http://", "");
            let crosses = to != 4 && (from == 1) != (to == 1);
            peers.push(if crosses { proxy(address, connected.subscribe()).await } else { address });
        }
        let reroute = |words: &mut Vec<String>| {
            let flag = words.iter().position(|word| word == "--peers").unwrap();
            words[flag + 1] = peers.join(",");
        };
        cluster.start(from, reroute).await;
    }
    // Node 4 holds no replica, reaches everyone, and last heard that node 1 leads.
    let (majority, outsider) = (cluster.client(2), cluster.client(4));
    create(&majority, "key", "old").await.unwrap();
    eventually("node 1 to lead", async || cluster.replicas(1).await[0]["leader"] == 1).await;
    for _ in 0..3 {
        assert_eq!(get(&outsider, "key").await.unwrap().unwrap(), "old");
    }

    connected.send_replace(false);
    cluster.signal(1, Signal::STOP);
    majority.put(&"key".into(), "new".into()).await.unwrap();
    cluster.signal(1, Signal::CONT);
    assert_eq!(get(&outsider, "key").await.unwrap().unwrap(), "new");
}

#[tokio::test]
async fn a_node_that_cannot_keep_up_turns_puts_away_and_they_do_nothing() {
    let cluster = Cluster::up("--shards 1").await;
    let client = cluster.client(1);
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let (refused, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    for number in 0..200 {
        let (client, refused) = (client.clone(), refused.clone());
        tokio::spawn(async move {
            let key = Objects::key(number);
            if let Err(error) = create(&client, &key, vec![0; 256 << 10]).await {
                refused.send((key, error.to_string())).ok();
            }
        });
        sleep(Duration::from_millis(15)).await;
    }
    let (key, error) = refusals.recv().await.unwrap();
    assert!(error.contains("SlowDown"), "{error}");
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    eventually("room for puts", async || create(&client, "later", "").await.is_ok()).await;
    assert_eq!(get(&client, &key).await.unwrap(), None);
}
