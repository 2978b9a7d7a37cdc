//! The console on a real socket, over a lake in memory.

#![allow(clippy::unwrap_used, reason = "tests")]

use std::future::pending;
use std::sync::Arc;

use axum::routing::get;
use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty};
use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_commit::Options;
use ledgerline_console::{Args, Console, Subject};
use ledgerline_format::{Change, Token};
use ledgerline_kit::Process;
use ledgerline_relay::{Member, Relay, Via};
use ledgerline_serve::{DefaultToken, Listen};
use reqwest::{Client, RequestBuilder, StatusCode};
use serde_json::{Value, json};

const NO_TOKEN: DefaultToken = DefaultToken { no_token: true };
const TOKEN: &str = "correct-horse-battery";

struct Lake(Arc<Memory>);

impl Lake {
    fn new() -> Self {
        Self(Arc::new(Memory::new(Env::system())))
    }

    fn process(&self) -> Process {
        let bucket = Faulty::new(self.0.clone(), Env::system(), Faults::default());
        let policy = Policy { hedge: false, ..Policy::default() };
        let objects = Objects::new(bucket.clone(), Env::system(), policy);
        Process::new(objects, bucket, Via::Auto, None)
    }

    async fn console(&self, token: Option<&str>, endpoints: Vec<String>) -> Viewer {
        let bucket = self.process().bucket;
        let options = ledgerline::Options { hedge: false, ..Default::default() };
        let lake = ledgerline::Lake::new(bucket.clone(), Env::system(), options);
        let args = Args {
            listen: Listen::loopback(),
            token: token.map(String::from),
            default_token: NO_TOKEN,
        };
        let subject = Subject { uri: "memory:".to_owned(), lake, endpoints };
        let console = Console::bind(subject, args).await.unwrap();
        let url = console.url();
        tokio::spawn(console.run(pending()));
        let client = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Viewer { url, bucket, client }
    }
}

struct Viewer {
    url: String,
    bucket: Arc<Faulty>,
    client: Client,
}

impl Viewer {
    fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.url))
    }

    async fn ask(&self, path: &str) -> Value {
        let reply = self.get(&format!("/api/{path}")).send().await.unwrap();
        serde_json::from_str(&reply.error_for_status().unwrap().text().await.unwrap()).unwrap()
    }
}

async fn status(request: RequestBuilder) -> StatusCode {
    request.send().await.unwrap().status()
}

fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

#[tokio::test]
async fn it_tells_of_a_table_and_writes_nothing() {
    let lake = Lake::new();
    let writer = lake.process();
    let (a, b) = (writer.create("a").await, writer.create("b").await);
    writer.append(&[a, b]).await.unwrap();
    for sequence in 1..=3 {
        let token = Some(Token { name: "scanner".to_owned(), epoch: 0, sequence });
        let mut change = Change { token, ..writer.staged(a).await };
        change.add[0].bytes = 1 << 20;
        writer.writer.commit(vec![ledgerline_kit::edit(a, change)]).await.unwrap();
    }
    let viewer = lake.console(None, Vec::new()).await;

    let table = viewer.ask("tables/a").await;
    assert_eq!(json!([table["version"], table["files"], table["rows"]]), json!([4, 4, 40]));
    assert_eq!(table["activity"]["busiest"][0], json!({"name": "scanner", "commits": 3}));
    let history = viewer.ask("tables/a/history?until=2").await;
    assert_eq!(column(&history["commits"], "version"), json!([2, 1, 0]));
    assert_eq!(column(&history["commits"], "siblings"), json!([[], ["b"], []]));
    assert_eq!(viewer.ask("tables/a/files").await["counts"], json!([1, 0, 0, 3, 0, 0, 0, 0]));
    for path in ["/api/tables/c", "/api/tables/..%2Flake/history"] {
        assert_eq!(status(viewer.get(path)).await, StatusCode::NOT_FOUND);
    }
    let counts = viewer.bucket.take_counts();
    assert_eq!(counts.creates + counts.puts + counts.deletes + counts.lists, 0);
}

#[tokio::test]
async fn a_page_opens_only_its_own_tables_and_survives_a_bad_one() {
    let lake = Lake::new();
    let writer = lake.process();
    let names = Vec::from_iter((0..2000).map(|number| format!("t{number:04}")));
    let mut tables = Vec::new();
    for some in names.chunks(100) {
        tables.extend(join_all(some.iter().map(|name| writer.create(name))).await);
    }
    let viewer = lake.console(None, Vec::new()).await;
    let readable = Vec::from_iter(tables[1000..1019].iter().map(ToString::to_string));
    let (strays, strayed) = std::sync::mpsc::channel();
    viewer.bucket.script(move |_, key| {
        let is_readable = key.starts_with("lake/") || readable.iter().any(|id| key.contains(id));
        (!is_readable).then(|| strays.send(key.to_owned())).map(|_| Fault::Rejected)
    });

    let page = viewer.ask("tables?offset=1000").await;
    assert_eq!(page["total"], 2000);
    assert_eq!(column(&page["tables"], "name"), json!(names[1000..1020]));
    assert_eq!(page["tables"][18]["version"], 0);
    assert!(page["tables"][19]["error"].is_string());
    assert!(strayed.try_iter().all(|key| key.contains(&tables[1019].to_string())));
    assert_eq!(viewer.ask("tables?contains=T101").await["matching"], 10);
}

#[tokio::test]
async fn a_page_of_old_history_does_not_read_the_rest() {
    let lake = Lake::new();
    let writer = lake.process();
    let table = writer.create("a").await;
    for _ in 0..2000 {
        writer.append(&[table]).await.unwrap();
        tokio::task::yield_now().await;
    }
    let viewer = lake.console(None, Vec::new()).await;
    let history = viewer.ask("tables/a/history?until=1000").await;
    assert_eq!(column(&history["commits"], "version"), Value::from_iter((986..=1000).rev()));
    assert_eq!(history["has_older"], true);
    let gets = viewer.bucket.take_counts().gets;
    assert!(gets < 400, "{gets}");
}

#[tokio::test]
async fn it_asks_relays_and_store_nodes_for_their_health() {
    let mut urls = Vec::new();
    for code in [StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE, StatusCode::FORBIDDEN] {
        let server = Listen::loopback().bind(false).await.unwrap();
        urls.push(server.url());
        tokio::spawn(server.run(axum::Router::new().route("/health", get(code)), pending()));
    }
    let lake = Lake::new();
    let logs = lake.process().logs;
    let wires = Arc::new(ledgerline_kit::Wires::default());
    let me = Member { address: urls[0].clone(), public_key: [0; 32] };
    let relay = Relay::new(logs.clone(), Options::default(), wires, me);
    tokio::spawn(async move { relay.run().await });
    while ledgerline_relay::roster(logs.objects()).await.unwrap().is_empty() {
        tokio::task::yield_now().await;
    }
    urls.push("http://user:secret@127.0.0.1:1/path".to_owned());

    let servers = lake.console(None, urls).await.ask("servers").await;
    assert_eq!(column(&servers["relays"], "health"), json!(["healthy"]));
    let expected = json!(["healthy", "unhealthy", "reachable", "unreachable"]);
    assert_eq!(column(&servers["stores"], "health"), expected);
    assert_eq!(servers["stores"][3]["address"], "http://127.0.0.1:1");
}

#[tokio::test]
async fn a_token_guards_everything_about_the_lake() {
    let lake = Lake::new();
    lake.process().create("a").await;
    let viewer = lake.console(Some(TOKEN), Vec::new()).await;
    for path in ["tables", "tables/a", "tables/a/history", "tables/a/files", "servers"] {
        let request = || viewer.get(&format!("/api/{path}"));
        assert_eq!(status(request()).await, StatusCode::UNAUTHORIZED);
        assert_eq!(status(request().bearer_auth(&TOKEN[1..])).await, StatusCode::UNAUTHORIZED);
        assert_eq!(status(request().bearer_auth(TOKEN)).await, StatusCode::OK);
    }
    let page = viewer.get("/").send().await.unwrap();
    assert!(page.headers().contains_key("content-security-policy"));
    assert_eq!(status(viewer.get("/health")).await, StatusCode::OK);
    let metrics = viewer.get("/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("ledgerline_console_unauthorized_total 10"), "{metrics}");
}

#[tokio::test]
async fn without_a_good_token_it_serves_only_this_machine() {
    let lake = Lake::new();
    let viewer = lake.console(None, Vec::new()).await;
    let by_name = |host| status(viewer.get("/api/tables").header("host", host));
    assert_eq!(by_name("localhost:80").await, StatusCode::OK);
    assert_eq!(by_name("localhost.example.com").await, StatusCode::FORBIDDEN);

    for (token, may) in
        [(None, false), (Some(""), false), (Some("short"), false), (Some(TOKEN), true)]
    {
        let listen = Listen { listen: "0.0.0.0:0".to_owned(), no_tls: true, ..Listen::loopback() };
        let lake = ledgerline::Lake::new(lake.0.clone(), Env::system(), Default::default());
        let subject = Subject { uri: String::new(), lake, endpoints: vec![] };
        let args = Args { listen, token: token.map(String::from), default_token: NO_TOKEN };
        assert_eq!(Console::bind(subject, args).await.is_ok(), may);
    }
}
