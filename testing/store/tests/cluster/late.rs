//! Messages that arrive after their sender has died and come back.

use std::collections::HashMap;
use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::harness::{Cluster, assert_not_forgotten, copy_folder, create, eventually, get};

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Open,
    Cut,
    /// Holds what is sent on the connections that are open already. New ones work.
    Holding,
}

async fn carry(mut near: TcpStream, target: String, mut link: watch::Receiver<Link>) -> Option<()> {
    let mut far = TcpStream::connect(target).await.ok()?;
    let mut state = Some(*link.borrow_and_update()).filter(|state| *state == Link::Cut);
    while state != Some(Link::Cut) {
        tokio::select! {
            biased;
            changed = link.changed() => state = changed.ok().map(|()| *link.borrow()).or(Some(Link::Cut)),
            () = flow(&mut near, &mut far), if state != Some(Link::Holding) => return None,
        }
    }
    None
}

/// Passes on all that `near` sent, even if it has gone since.
async fn flow(near: &mut TcpStream, far: &mut TcpStream) {
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    tokio::select! {
        _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
        Ok(_) = tokio::io::copy(&mut from_far, &mut to_near) => {}
    }
}

async fn link_to(target: String, link: watch::Receiver<Link>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, target.clone(), link.clone()));
        }
    });
    address
}

/// Node 2 asks for pre-votes, and comes back from an old disk. The grant of its old request must
/// not make it stand, as it would win with node 3, which never had the write.
#[tokio::test]
async fn a_late_grant_does_not_let_an_old_disk_lead() {
    let mut cluster = Cluster::up("--shards 1").await;
    cluster.kill(&[1, 2, 3]).await;
    let (mut links, mut peers) = (HashMap::new(), vec![Vec::new(); 4]);
    for (from, to) in (1..=3).flat_map(|from| (1..=3).map(move |to| (from, to))) {
        let link = links.entry((from, to)).or_insert(watch::Sender::new(Link::Open));
        peers[from]
            .push(link_to(cluster.endpoint(to).replace("http://", ""), link.subscribe()).await);
    }
    let set = |from, to, state| _ = links[&(from, to)].send_replace(state);
    let rerouted = |node: usize| {
        let peers = peers[node].join(",");
        |words: &mut Vec<String>| {
            let flag = words.iter().position(|word| word == "--peers").unwrap();
            words[flag + 1] = peers;
        }
    };
    for node in 1..=3 {
        cluster.start(node, rerouted(node)).await;
    }
    eventually("node 1 to lead", async || cluster.replicas(1).await[0]["leader"] == 1).await;
    create(&cluster.client(1), "early", "saved").await.unwrap();
    sleep(Duration::from_millis(500)).await;
    let backup = cluster.dir.path().join("backup");
    cluster.signal(2, Signal::STOP);
    sleep(Duration::from_millis(100)).await;
    copy_folder(&cluster.folder(2), &backup);
    cluster.signal(2, Signal::CONT);
    [(1, 3), (3, 1), (3, 2)].into_iter().for_each(|(from, to)| set(from, to, Link::Cut));
    create(&cluster.client(1), "late", "saved").await.unwrap();

    set(1, 2, Link::Cut);
    sleep(Duration::from_secs(2)).await;
    set(2, 3, Link::Holding);
    sleep(Duration::from_secs(2)).await;
    cluster.kill(&[2]).await;
    fs::remove_dir_all(cluster.folder(2)).unwrap();
    fs::rename(backup, cluster.folder(2)).unwrap();
    set(3, 2, Link::Open);
    cluster.start(2, rerouted(2)).await;
    sleep(Duration::from_secs(2)).await;
    set(2, 3, Link::Open);
    assert_not_forgotten(&cluster.client(2), "late").await;

    links.keys().for_each(|(from, to)| set(*from, *to, Link::Open));
    assert_eq!(get(&cluster.client(2), "late").await.unwrap().unwrap(), "saved");
}
