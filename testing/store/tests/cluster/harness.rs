use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hmac::{Hmac, KeyInit, Mac};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{Certificate, ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use rand::{RngCore, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline-store");
/// A header that has [`Cluster::ask`] leave out the body's length.
pub const NO_LENGTH: &str = "x-length: none";

/// A cluster is several busy processes, so few run at once however many test threads there are.
static CLUSTERS: Semaphore = Semaphore::const_new(5);

pub struct Cluster {
    pub dir: tempfile::TempDir,
    pub info: Value,
    /// What runs the `cluster` subcommands.
    program: String,
    children: Vec<Child>,
    _turn: SemaphorePermit<'static>,
}

impl Cluster {
    pub async fn up(flags: &str) -> Self {
        Self::up_with(BINARY, flags).await
    }

    pub async fn up_with(program: &str, flags: &str) -> Self {
        let (_turn, dir) = (CLUSTERS.acquire().await.unwrap(), tempfile::tempdir().unwrap());
        let mut cluster =
            Self { dir, info: Value::Null, program: program.into(), children: Vec::new(), _turn };
        cluster.info = cluster.run(&format!("up {flags}")).await;
        cluster
    }

    /// Runs a `cluster` subcommand.
    pub async fn run(&self, words: &str) -> Value {
        let mut command = self.command(words);
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(["--json", "cluster"]).args(words.split_whitespace());
        command.arg("--dir").arg(self.dir.path());
        command
    }

    pub fn text(&self, field: &str) -> &str {
        self.info[field].as_str().unwrap()
    }

    pub fn endpoint(&self, node: usize) -> &str {
        self.info["nodes"][node - 1]["endpoint"].as_str().unwrap()
    }

    pub fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("node-{node}"))
    }

    pub fn log(&self, node: usize) -> String {
        std::fs::read_to_string(self.folder(node).with_extension("log")).unwrap()
    }

    /// A client of one node that never retries.
    pub fn client(&self, node: usize) -> AmazonS3 {
        self.client_with(node, self.text("access_key_id"), self.text("secret_access_key"))
    }

    pub fn client_with(&self, node: usize, id: &str, secret: &str) -> AmazonS3 {
        let mut options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        if let Some(ca) = self.info["tls_ca"].as_str() {
            let ca = Certificate::from_pem(&std::fs::read(ca).unwrap()).unwrap();
            options = options.with_root_certificate(ca);
        }
        AmazonS3Builder::new()
            .with_endpoint(self.endpoint(node))
            .with_bucket_name(self.text("bucket"))
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_client_options(options)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .unwrap()
    }

    pub async fn replicas(&self, node: usize) -> Vec<Value> {
        self.status(node).await["replicas"].as_array().unwrap().clone()
    }

    pub async fn status(&self, node: usize) -> Value {
        let request = reqwest::Client::new().get(format!("{}/_admin/status", self.endpoint(node)));
        let response = request.bearer_auth(self.text("admin_key")).send().await.unwrap();
        response.json().await.unwrap()
    }

    pub async fn gauge(&self, node: usize, name: &str) -> u64 {
        let metrics = reqwest::get(format!("{}/metrics", self.endpoint(node))).await.unwrap();
        let (metrics, name) = (metrics.text().await.unwrap(), format!("store_{name} "));
        metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    /// Whether one of these nodes leads a shard with just these voters.
    pub async fn has_voters(&self, voters: &[usize]) -> bool {
        for node in voters {
            let is_it =
                |it: &Value| it["leader"] == *node && it["members"]["voters"] == json!(voters);
            if self.replicas(*node).await.iter().any(is_it) {
                return true;
            }
        }
        false
    }

    pub async fn connect(&self, node: usize) -> TcpStream {
        TcpStream::connect(self.endpoint(node).trim_start_matches("http://")).await.unwrap()
    }

    /// Signs any request and sends it to node 1. `target` follows the bucket, with its query sorted.
    pub async fn ask(&self, method: &str, target: &str, headers: &[&str], body: &str) -> u16 {
        let request = self.head(method, target, headers, body.len()) + body;
        finish(self.connect(1).await, request.as_bytes()).await
    }

    /// The head of such a request, for a body of this length.
    pub fn head(&self, method: &str, target: &str, headers: &[&str], length: usize) -> String {
        let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let now = now.replace(['-', ':'], "");
        let own_payload = headers.iter().find_map(|it| it.strip_prefix("x-amz-content-sha256: "));
        let payload = own_payload.unwrap_or("UNSIGNED-PAYLOAD");
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let scope = format!("{}/us-east-1/s3/aws4_request", &now[..8]);
        let canonical = format!("{method}\n/corvid/{path}\n{query}\nhost:store\n\nhost\n{payload}");
        let digest = hex::encode(Sha256::digest(canonical));
        let last = format!("AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}");
        let secret = format!("AWS4{}", self.text("secret_access_key")).into_bytes();
        let signature = scope.split('/').chain([&last[..]]).fold(secret, |key, text| {
            let mac = Hmac::<Sha256>::new_from_slice(&key).unwrap();
            mac.chain_update(text).finalize().into_bytes().to_vec()
        });
        let (id, signature) = (self.text("access_key_id"), hex::encode(signature));
        let mut lines = vec![
            format!("{method} /corvid/{target} HTTP/1.1\r\nhost: store\r\nconnection: close"),
            format!("x-amz-date: {now}"),
            format!(
                "authorization: AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders=host, Signature={signature}"
            ),
        ];
        if !headers.contains(&NO_LENGTH) {
            lines.push(format!("content-length: {length}"));
        }
        lines.extend(own_payload.is_none().then(|| format!("x-amz-content-sha256: {payload}")));
        lines.extend(headers.iter().map(|header| header.to_string()));
        lines.join("\r\n") + "\r\n\r\n"
    }

    pub fn pid(&self, node: usize) -> i32 {
        std::fs::read_to_string(self.folder(node).join("pid")).unwrap().trim().parse().unwrap()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.pid(node)).unwrap(), signal).unwrap();
    }

    pub async fn kill(&self, nodes: &[usize]) {
        nodes.iter().for_each(|node| self.signal(*node, Signal::KILL));
        for node in nodes {
            let pid = std::fs::File::open(self.folder(*node).join("pid")).unwrap();
            eventually("the node to die", async || pid.try_lock_shared().is_ok()).await;
        }
    }

    /// Starts a node without waiting for it to be healthy, after `edit` has changed its flags.
    pub async fn start(&mut self, node: usize, edit: impl FnOnce(&mut Vec<String>)) {
        self.spawn(node, edit);
        let health = format!("{}/health", self.endpoint(node));
        eventually("the node to listen", async || reqwest::get(&health).await.is_ok()).await;
    }

    pub async fn await_health(&self, nodes: &[usize]) {
        for health in nodes.iter().map(|node| format!("{}/health", self.endpoint(*node))) {
            let is_healthy =
                async || reqwest::get(&health).await.is_ok_and(|it| it.status() == 200);
            eventually("health", is_healthy).await;
        }
    }

    /// Does not even wait for it to listen.
    pub fn spawn(&mut self, node: usize, edit: impl FnOnce(&mut Vec<String>)) {
        let command = self.info["nodes"][node - 1]["command"].clone();
        let mut words: Vec<String> = serde_json::from_value(command).unwrap();
        edit(&mut words);
        let log =
            std::fs::File::options().append(true).open(self.folder(node).with_extension("log"));
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdout(Stdio::null()).stderr(log.unwrap());
        self.children.push(command.spawn().unwrap());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let nodes = self.info["nodes"].as_array().map_or(0, Vec::len);
            (1..=nodes).for_each(|node| eprintln!("node {node}:\n{}", self.log(node)));
        }
        self.command("down").output().ok();
        self.children.iter_mut().for_each(|child| drop(child.kill().and_then(|()| child.wait())));
    }
}

/// Sends the rest of a request, and returns the reply's status.
pub async fn finish(mut stream: TcpStream, rest: &[u8]) -> u16 {
    let mut reply = Vec::new();
    stream.write_all(rest).await.unwrap();
    stream.read_to_end(&mut reply).await.unwrap();
    String::from_utf8_lossy(&reply[9..12]).parse().unwrap()
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < Duration::from_secs(120), "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Bytes that follow from the seed, and do not compress.
pub fn noise(seed: usize, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub async fn create(
    client: &AmazonS3,
    key: &str,
    body: impl Into<Bytes>,
) -> object_store::Result<()> {
    client.put_opts(&key.into(), body.into().into(), PutMode::Create.into()).await.map(drop)
}

pub async fn get(client: &AmazonS3, key: &str) -> object_store::Result<Option<Bytes>> {
    match client.get(&key.into()).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => found?.bytes().await.map(Some),
    }
}

/// A node that may have forgotten a key can refuse or stay silent, but must not call it absent.
pub async fn assert_not_forgotten(client: &AmazonS3, key: &str) {
    let answer = tokio::time::timeout(Duration::from_secs(3), get(client, key)).await;
    assert!(!matches!(answer, Ok(Ok(None))), "{key} was saved, and is called absent");
}

pub fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    fs_extra::dir::copy(from, to, &fs_extra::dir::CopyOptions::new().content_only(true)).unwrap();
}

pub async fn list(client: &AmazonS3, prefix: &str) -> Vec<String> {
    let keys = client.list(Some(&prefix.into())).map_ok(|object| object.location.to_string());
    keys.try_collect().await.unwrap()
}

/// Numbered objects whose content follows from their number.
pub struct Objects(pub std::ops::Range<usize>, pub usize);

impl Objects {
    pub fn key(number: usize) -> String {
        format!("objects/{number:05}")
    }

    pub async fn write(&self, client: &AmazonS3) {
        let put = async |n| create(client, &Self::key(n), noise(n, self.1)).await.unwrap();
        stream::iter(self.0.clone()).for_each_concurrent(16, put).await;
    }

    pub async fn verify(&self, client: &AmazonS3) {
        let check = async |n| {
            let found = get(client, &Self::key(n)).await.unwrap();
            assert!(found == Some(noise(n, self.1)), "object {n} is lost or wrong");
        };
        stream::iter(self.0.clone()).for_each_concurrent(16, check).await;
    }

    pub async fn delete(&self, client: &AmazonS3) {
        let keys = stream::iter(self.0.clone()).map(|n| Ok(Self::key(n).into()));
        client.delete_stream(keys.boxed()).try_collect::<Vec<_>>().await.unwrap();
    }
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
