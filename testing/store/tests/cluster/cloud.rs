use std::time::Instant;

use futures::future::join_all;
use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use object_store::{
    Attribute, Attributes, Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt,
};
use serde_json::json;

use crate::harness::{Cluster, create, eventually, get, list, noise};

#[tokio::test]
async fn listings_lag_and_freeze_while_gets_stay_fresh() {
    let cluster = Cluster::up("").await;
    let client = cluster.client(1);
    create(&client, "t/old", "").await.unwrap();
    cluster.run("set --freeze-listing true").await;
    create(&client, "t/new", "").await.unwrap();
    client.delete(&"t/old".into()).await.unwrap();
    assert_eq!(list(&client, "t").await, ["t/old"]);
    assert_eq!(get(&client, "t/old").await.unwrap(), None);
    assert!(get(&client, "t/new").await.unwrap().is_some());
    cluster.run("set --heal --listing-lag-ms 3600000").await;
    assert_eq!(list(&client, "t").await, [""; 0]);
    cluster.run("set --listing-lag-ms 100").await;
    eventually("the listing to catch up", async || list(&client, "t").await == ["t/new"]).await;
}

#[tokio::test]
async fn each_fault_has_its_effect_on_every_node() {
    let cluster = Cluster::up("").await;
    let client = cluster.client(1);
    cluster.run("set --lost-replies 1 --only-keys /log/").await;
    create(&client, "data/1", "spared").await.unwrap();
    assert!(matches!(create(&client, "log/1", "lost").await, Err(Error::Generic { .. })));
    assert_eq!(get(&client, "log/1").await.unwrap().unwrap(), "lost");

    for (flags, code) in
        [("--conflicts 1", "409"), ("--throttles 1", "503"), ("--outage true", "503")]
    {
        cluster.run(&format!("set --heal {flags}")).await;
        let error = create(&client, "log/2", "refused").await.unwrap_err().to_string();
        assert!(error.contains(code), "{error}");
    }
    cluster.run("set --heal --late-puts 1 --late-put-ms 3600000").await;
    assert!(create(&client, "log/2", "too late").await.is_err());
    assert_eq!(get(&client, "log/2").await.unwrap(), None);
    let counts = cluster.run("counters").await;
    assert_eq!(counts["requests"], json!({"put": {"log": 5, "data": 1}, "get": {"log": 2}}));
    assert_eq!(counts["bytes"]["get"], json!({"log": 4}));

    cluster.run("set --late-put-ms 300").await;
    assert!(create(&client, "log/2", "late").await.is_err());
    eventually("the put to land", async || {
        get(&client, "log/2").await.unwrap() == Some("late".into())
    })
    .await;
}

#[tokio::test]
async fn a_plain_get_is_answered_and_counted_as_any_other() {
    let cluster = Cluster::up("").await;
    let client = cluster.client(1);
    for (key, length) in [("empty", 0), ("small", 10), ("large", 1_200_000)] {
        create(&client, key, noise(1, length)).await.unwrap();
    }
    let noted = Attributes::from_iter([(Attribute::Metadata("by".into()), "me")]);
    client.put_opts(&"noted".into(), noise(2, 10).into(), noted.into()).await.unwrap();
    let ranges = [GetRange::Bounded(2..5), GetRange::Suffix(4), GetRange::Offset(1_100_000)];
    let mut gets = 0;
    for key in ["empty", "small", "large", "noted", "absent"] {
        for range in ranges.iter().cloned().map(Some).chain([None]) {
            let reply = async |if_none_match| {
                let options =
                    GetOptions { range: range.clone(), if_none_match, ..Default::default() };
                match client.get_opts(&key.into(), options).await {
                    Ok(it) => {
                        let head = (it.meta.clone(), it.range.clone(), it.attributes.clone());
                        Ok((head, it.bytes().await.unwrap()))
                    }
                    Err(error) => Err(error.to_string().split_once("status").unwrap().1.to_owned()),
                }
            };
            // A condition takes a get the general way.
            assert!(reply(None).await == reply(Some("\"other\"".into())).await, "{key} {range:?}");
            gets += 2;
        }
    }
    assert_eq!(cluster.run("counters").await["requests"]["get"], json!({"other": gets}));
}

#[tokio::test]
async fn the_harsh_profile_has_tls_one_write_a_second_to_a_key_and_one_allowance() {
    let plain = Cluster::up("--nodes 1").await;
    let refused = plain.command("set --profile s3-harsh").output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("TLS"));
    drop(plain);

    let cluster = Cluster::up("--profile s3-harsh").await;
    assert!(cluster.endpoint(1).starts_with("https://"));
    let (clients, began) = ([1, 2, 3].map(|node| cluster.client(node)), Instant::now());
    let (mut saved, mut refused) = (0, 0);
    while saved < 3 || refused < 3 {
        match clients[(saved + refused) % 3].put(&"key".into(), "x".into()).await {
            Ok(_) => saved += 1,
            Err(error) => refused += usize::from(error.to_string().contains("429")),
        }
        assert!(saved as u64 <= began.elapsed().as_secs() + 1 && began.elapsed().as_secs() < 60);
    }

    // Each batch has a prefix of its own, and counts as a thousand writes.
    let mut round = 0;
    eventually("a 503", async || {
        round += 1;
        let bursts = join_all(clients.iter().enumerate().map(|(node, client)| {
            let keys =
                (0..2500).map(move |n| Ok(format!("{round}/{node}/{}/{n}", n / 1000).into()));
            client.delete_stream(stream::iter(keys).boxed()).count()
        }));
        // The limit bites a moment after a burst arrives, and may have passed by the time that it is done.
        let probes = join_all((0..20).map(async |n| {
            tokio::time::sleep(std::time::Duration::from_millis(100 * n)).await;
            clients[0].delete(&format!("probes/{n}/key").into()).await
        }));
        let (_, results) = tokio::join!(bursts, probes);
        results.iter().any(|it| it.as_ref().is_err_and(|error| error.to_string().contains("503")))
    })
    .await;
}

#[tokio::test]
async fn of_large_puts_that_race_one_wins_whole_and_few_are_replicated() {
    let cluster = Cluster::up("--shards 1 --profile s3").await;
    let clients = [1, 2, 3].map(|node| cluster.client(node));
    for (round, length) in (0..24).zip([20_000, 300_000, 1 << 20, 2_500_000].into_iter().cycle()) {
        let (key, body) = (round.to_string(), |racer| noise(round * 3 + racer, length));
        let puts = join_all((0..3).map(|racer| create(&clients[racer], &key, body(racer)))).await;
        let lost = puts.iter().filter(|it| matches!(it, Err(Error::AlreadyExists { .. })));
        assert_eq!(lost.count(), 2, "{puts:?}");
        let winner = puts.iter().position(Result::is_ok).unwrap();
        assert!(get(&clients[0], &key).await.unwrap() == Some(body(winner)));
        let etag = format!("\"{}\"", hex::encode(Md5::digest(body(winner))));
        assert_eq!(clients[1].head(&key.into()).await.unwrap().e_tag, Some(etag));
    }
    // The winners take 36 entries, and all would take 108.
    let entries = cluster.replicas(1).await[0]["last_index"].as_u64().unwrap();
    assert!(entries < 90, "{entries}");

    // A key that is free again is won again, though the last contest is still remembered.
    cluster.run("set --profile none").await;
    for client in &clients {
        create(client, "again", noise(0, 50_000)).await.unwrap();
        client.delete(&"again".into()).await.unwrap();
    }
}
