//! What `cluster up` made in a folder, kept there as `cluster.json`.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Up;
use super::ports::Ports;
use super::process::Process;
use crate::cloud::Profile;
use crate::disk::replace_file;
use crate::keys::{Keys, secret_in};
use crate::tls::TlsFlags;
use crate::{Error, Result, founding};

/// Lists the later nodes outside any node's folder, so that even an old copy of one knows whom to ask.
const ADDED: &str = "added";

#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub dir: PathBuf,
    pub bucket: String,
    pub region: String,
    /// Every node's endpoint, with commas between.
    pub endpoint: String,
    #[serde(flatten)]
    pub keys: Keys,
    pub lake: String,
    /// What a client must trust, if the nodes serve TLS.
    pub tls_ca: Option<PathBuf>,
    pub nodes: Vec<Process>,
    pub relays: Vec<Process>,
    pub maintainer: Option<Process>,
    pub catalog: Option<Process>,
    pub console: Option<Process>,
    #[serde(default)]
    pub has_started_lake: bool,
    /// The flags that every node shares.
    node_flags: Vec<String>,
    #[serde(default)]
    added: Vec<String>,
    #[serde(skip)]
    pub ports: Ports,
}

impl Layout {
    pub fn load(dir: &Path) -> Result<Self> {
        let bytes = std::fs::read(dir.join("cluster.json"))
            .map_err(|_| Error::NoCluster(dir.to_owned()))?;
        let layout: Self = serde_json::from_slice(&bytes)?;
        // A copy names the original's folders, ports and secret, and would act on the original.
        let identity = |dir: &Path| dir.metadata().ok().map(|it| (it.dev(), it.ino()));
        if identity(dir) != identity(&layout.dir) {
            return Err(Error::Moved { from: layout.dir, to: dir.to_owned() });
        }
        Ok(layout)
    }

    pub fn save(&self) -> Result<()> {
        replace_file(&self.dir.join(ADDED), self.added.join("\n").as_bytes())?;
        replace_file(&self.dir.join("cluster.json"), &serde_json::to_vec_pretty(self)?)
    }

    pub fn plan(dir: &Path, up: &Up) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        let (dir, tuning) = (dir.canonicalize()?, &up.tuning);
        let needs_tls = up.self_signed || up.cloud.profile == Some(Profile::S3Harsh);
        let tls = match up.tls.tls_cert {
            None if needs_tls => TlsFlags::self_signed(&dir)?,
            _ => up.tls.clone(),
        };
        let mut held = Ports::default();
        let ports = match up.port {
            Some(first) => (first..=u16::MAX).take(up.nodes.into()).collect(),
            None => held.choose(up.nodes.into()),
        };
        let peers: Vec<_> = ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        let absolute = |path: Option<&PathBuf>| path.map(|path| path.canonicalize()).transpose();
        let text = |path: Option<&PathBuf>| {
            Ok::<_, Error>(absolute(path)?.map(|path| path.display().to_string()))
        };
        let flags = [
            ("--peers", Some(peers.join(","))),
            ("--added-file", Some(dir.join(ADDED).display().to_string())),
            ("--secret-file", Some(dir.join("secret").display().to_string())),
            ("--bucket", Some(tuning.bucket.join(","))),
            ("--shards", tuning.shards.map(|shards| shards.to_string())),
            ("--dead-after", Some(tuning.dead_after.to_string())),
            ("--scrub-every", Some(tuning.scrub_every.to_string())),
            ("--reserve-mib", tuning.reserve_mib.map(|mib| mib.to_string())),
            ("--tls-cert", text(tls.tls_cert.as_ref())?),
            ("--tls-key", text(tls.tls_key.as_ref())?),
            ("--tls-ca", text(tls.tls_ca.as_ref())?),
        ];
        let bucket = tuning.bucket.first().cloned().unwrap_or_default();
        let mut layout = Self {
            lake: format!("s3://{bucket}/lake"),
            bucket,
            region: "us-east-1".into(),
            endpoint: String::new(),
            keys: Keys::derive(&secret_in(&dir.join("secret"))?),
            tls_ca: absolute(tls.authorities())?,
            nodes: Vec::new(),
            relays: Vec::new(),
            maintainer: None,
            catalog: None,
            console: None,
            has_started_lake: false,
            node_flags: flags
                .into_iter()
                .filter_map(|(flag, value)| Some([flag.into(), value?]))
                .flatten()
                .collect(),
            added: Vec::new(),
            ports: held,
            dir,
        };
        ports.into_iter().try_for_each(|port| layout.add_node(port))?;
        layout.nodes.iter().try_for_each(|node| founding::found(&node.dir))?;
        Ok(layout)
    }

    pub fn grow(&mut self, port: u16) -> Result<()> {
        self.added.push(format!("{}=127.0.0.1:{port}", self.nodes.len() + 1));
        self.add_node(port)
    }

    fn add_node(&mut self, port: u16) -> Result<()> {
        let id = self.nodes.len() as u64 + 1;
        let scheme = if self.tls_ca.is_some() { "https" } else { "http" };
        let mut node = self.process("node", id, format!("{scheme}://127.0.0.1:{port}"))?;
        let (id, dir, listen) =
            (id.to_string(), node.dir.display().to_string(), format!("127.0.0.1:{port}"));
        node.command.extend(
            ["store", "serve", "--id", &id, "--dir", &dir, "--listen", &listen].map(String::from),
        );
        node.command.extend(self.node_flags.clone());
        self.nodes.push(node);
        self.endpoint =
            self.nodes.iter().map(|node| node.endpoint.as_str()).collect::<Vec<_>>().join(",");
        Ok(())
    }

    /// A server of the lake, on a port of its own, that the subcommand `verb` runs.
    pub fn server(&mut self, role: &str, id: u64, verb: &str) -> Result<Process> {
        let port = self.ports.choose(1).pop().ok_or(Error::Flags("no port is free"))?;
        let listen = format!("127.0.0.1:{port}");
        let mut server = self.process(role, id, format!("http://{listen}"))?;
        server.command.extend(["--lake", &self.lake, verb, "--listen", &listen].map(String::from));
        server.env = self.client_env();
        Ok(server)
    }

    /// Every process but the store's nodes.
    pub fn lake_servers(&mut self) -> impl Iterator<Item = &mut Process> {
        let others = [&mut self.maintainer, &mut self.catalog, &mut self.console];
        self.relays.iter_mut().chain(others.into_iter().flatten())
    }

    /// Stops the lake's servers, so that they next start on this one.
    pub async fn change_lake(&mut self, lake: &str) {
        let old = std::mem::replace(&mut self.lake, lake.to_owned());
        self.has_started_lake = false;
        join_all(self.lake_servers().map(|server| server.stop(false))).await;
        let words = self.lake_servers().flat_map(|server| &mut server.command);
        words.filter(|word| **word == old).for_each(|word| lake.clone_into(word));
    }

    pub fn client_env(&self) -> BTreeMap<String, String> {
        let variables = [
            ("AWS_ACCESS_KEY_ID", Some(self.keys.access_key_id.clone())),
            ("AWS_SECRET_ACCESS_KEY", Some(self.keys.secret_access_key.clone())),
            ("AWS_ENDPOINT_URL", Some(self.endpoint.clone())),
            ("AWS_REGION", Some(self.region.clone())),
            ("AWS_ALLOW_HTTP", self.tls_ca.is_none().then(|| "true".into())),
            ("SSL_CERT_FILE", self.tls_ca.as_ref().map(|path| path.display().to_string())),
        ];
        variables.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
    }

    fn process(&self, role: &str, id: u64, endpoint: String) -> Result<Process> {
        Ok(Process {
            id,
            endpoint,
            pid: None,
            healthy: false,
            dir: self.dir.join(format!("{role}-{id}")),
            log: self.dir.join(format!("{role}-{id}.log")),
            command: vec![crate::this_program()?.display().to_string()],
            env: BTreeMap::new(),
            token: None,
        })
    }
}
