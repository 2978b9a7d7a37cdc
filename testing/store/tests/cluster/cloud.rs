use object_store::{Error, ObjectStoreExt};
use serde_json::json;

use crate::harness::{Cluster, create, eventually, get, list};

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
