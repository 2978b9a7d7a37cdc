//! A cluster is upgraded one node at a time, under load.
//!
//! `LEDGERLINE_PREVIOUS` names the command of the release to start from. Without it, that is this one.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use object_store::aws::AmazonS3;
use object_store::{Error, ObjectStoreExt};

use crate::harness::{BINARY, Cluster, Objects, create, eventually, get, noise};

/// Each takes another path: whole, repeated, contested, offered and staged.
const SIZES: [usize; 5] = [100, 3000, 20_000, 200_000, 1_200_000];
/// Enough for each size to be written in each way.
const ROUND: usize = 3 * SIZES.len();

fn body(number: usize) -> bytes::Bytes {
    noise(number, SIZES[number % SIZES.len()])
}

async fn write(client: &AmazonS3, number: usize) -> object_store::Result<()> {
    let (key, body) = (Objects::key(number), body(number));
    match number % 3 {
        0 => create(client, &key, body.clone()).await?,
        1 => {
            client.put(&key.as_str().into(), body.clone().into()).await?;
            client.put(&key.as_str().into(), body.clone().into()).await?;
        }
        _ => {
            let mut upload = client.put_multipart(&key.as_str().into()).await?;
            upload.put_part(body.clone().into()).await?;
            upload.complete().await?;
        }
    }
    match create(client, &key, noise(number + 1, body.len())).await.expect_err("a second winner") {
        Error::AlreadyExists { .. } => {}
        error => return Err(error),
    }
    assert!(get(client, &key).await? == Some(body), "{key} is lost or wrong");
    Ok(())
}

/// One node's client. Its requests may fail only if the node was stopped meanwhile.
struct Writer {
    client: AmazonS3,
    is_down: Cell<bool>,
    was_down: Cell<bool>,
    saved: RefCell<Vec<usize>>,
}

impl Writer {
    async fn run(&self, first: usize, is_over: &Cell<bool>) {
        for number in (first..).take_while(|_| !is_over.get()) {
            eventually("the node", async || !self.is_down.get()).await;
            self.was_down.set(false);
            match write(&self.client, number).await {
                Ok(()) => self.saved.borrow_mut().push(number),
                Err(error) => assert!(self.was_down.get(), "{error}"),
            }
        }
    }

    async fn await_round(&self) {
        let goal = self.saved.borrow().len() + ROUND;
        eventually("more writes", async || self.saved.borrow().len() >= goal).await;
    }
}

#[tokio::test]
async fn nodes_are_upgraded_one_by_one_under_load() {
    let previous = std::env::var("LEDGERLINE_PREVIOUS").unwrap_or(BINARY.into());
    let mut cluster = Cluster::up_with(&previous, "--shards 3 --relays 0").await;
    let writers = [1, 2, 3].map(|node| {
        let (is_down, was_down, saved) = Default::default();
        Writer { client: cluster.client(node), is_down, was_down, saved }
    });
    let is_over = Cell::new(false);
    let load = join_all((0..).zip(&writers).map(|(at, it)| it.run(at * 1_000_000, &is_over)));
    let upgrade = async {
        // Two nodes also lose their disks, so that each release gets copies while both run.
        let steps =
            [(1, BINARY, false), (2, BINARY, true), (3, &previous, true), (3, BINARY, false)];
        for (node, program, is_wiped) in steps {
            join_all(writers.iter().map(Writer::await_round)).await;
            let writer = &writers[node - 1];
            writer.is_down.set(true);
            writer.was_down.set(true);
            cluster.kill(&[node]).await;
            if is_wiped {
                std::fs::remove_dir_all(cluster.folder(node)).unwrap();
            }
            cluster.start(node, |words| words[0] = program.into()).await;
            let health = format!("{}/health", cluster.endpoint(node));
            eventually("health", async || reqwest::get(&health).await.unwrap().status() == 200)
                .await;
            writer.is_down.set(false);
        }
        is_over.set(true);
    };
    tokio::join!(load, upgrade);

    cluster.kill(&[1]).await;
    for number in writers.iter().flat_map(|writer| writer.saved.take()) {
        let found = get(&writers[2].client, &Objects::key(number)).await.unwrap();
        assert!(found == Some(body(number)), "object {number} is lost or wrong");
    }
    for log in [1, 2, 3].map(|node| cluster.log(node)) {
        assert!(!log.contains("is damaged") && !log.contains("cannot be read"), "{log}");
    }
}
