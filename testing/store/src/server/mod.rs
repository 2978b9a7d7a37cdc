//! Running one node: `store serve`.

mod admin;
mod caller;
mod http;
mod recovery;
mod space;
mod unread;

use std::fs::File;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

pub use self::caller::Caller;
pub use self::unread::BodyCopy;
use crate::cloud::{Cloud, CloudChange, Throttle};
use crate::disk::{self, Disk};
use crate::identity::Identity;
use crate::keys::KeyFlags;
use crate::map::{Founding, Map, NodeId, REPLICAS};
use crate::node::Node;
use crate::peer::Dialer;
use crate::replica::{janitor, placement};
use crate::tls::TlsFlags;
use crate::{Error, Result, founding, gossip, staged};

/// The flags of `store serve`.
#[derive(Clone, clap::Args)]
pub struct Serve {
    /// The node's data folder
    #[arg(long)]
    dir: PathBuf,
    /// Where to serve S3, admin calls and the other nodes
    #[arg(long, default_value = "127.0.0.1:9000", value_name = "HOST:PORT")]
    listen: String,
    /// The nodes that founded the cluster, in order; without it this node stands alone
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    peers: Vec<String>,
    /// This node's place in --peers, from 1; a node added later takes an unused higher number
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    id: NodeId,
    /// The nodes added since to a cluster of one or two, which an old disk would not know of
    #[arg(long, value_delimiter = ',', value_name = "ID=HOST:PORT,...", value_parser = added_node)]
    added: Vec<(NodeId, String)>,
    /// A file that lists all of those, one to a line, and is kept up to date
    #[arg(long, value_name = "FILE")]
    added_file: Option<PathBuf>,
    /// Where the others reach a node added later; by default, --listen
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Let this node's empty replicas elect one that may lack writes, after two disks were lost
    #[arg(long)]
    accept_loss: bool,
    /// Threads for requests; by default one for each core, up to 4
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Play a slow disk: each sync of this node's log takes so much longer
    #[arg(long, default_value = "0s")]
    sync_delay: humantime::Duration,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    keys: KeyFlags,
    #[command(flatten)]
    tls: TlsFlags,
    #[command(flatten)]
    cloud: CloudChange,
}

/// Flags that every node of a cluster should share.
#[derive(Clone, clap::Args)]
pub struct Tuning {
    /// The buckets to serve
    #[arg(long, default_value = "corvid", value_delimiter = ',')]
    pub bucket: Vec<String>,
    /// Fixed for the cluster's life; by default three for each founding node
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=4096))]
    pub shards: Option<u64>,
    /// How long a node may be silent before its shards are copied elsewhere
    #[arg(long, default_value = "30s")]
    pub dead_after: humantime::Duration,
    /// The longest pause between two readings of everything on the disk
    #[arg(long, default_value = "1h")]
    pub scrub_every: humantime::Duration,
    /// Refuse puts below this much free space; by default a quarter of the disk, up to 1024
    #[arg(long, value_name = "MIB")]
    pub reserve_mib: Option<u32>,
}

impl Serve {
    /// Serves until SIGTERM or SIGINT, on a runtime of its own so that it sets its thread count.
    pub(crate) fn run(&self) -> Result<()> {
        ledgerline_serve::make_room_for_connections();
        ledgerline_serve::prefer_huge_pages();
        std::fs::create_dir_all(&self.dir)?;
        let claim = self.claim_folder()?;
        std::mem::forget(claim); // Our threads write to the folder until the process ends.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or(cores.min(4), usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        let ended = runtime.block_on(self.serve());
        ledgerline_serve::end_threads(runtime);
        let Err(error) = ended else { return Ok(()) };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let stop = stop_signal()?;
            tokio::select! {
                failed = recovery::restart(&self.dir, self.tuning.reserve_mib, error) => failed,
                () = stop => Ok(()),
            }
        })
    }

    /// While the lock is held, the file names a live process.
    fn claim_folder(&self) -> Result<File> {
        let mut file =
            File::options().create(true).truncate(false).write(true).open(self.dir.join("pid"))?;
        // `cluster status` tests the lock by taking it for an instant.
        let locked = (0..50).any(|_| {
            file.try_lock().inspect_err(|_| std::thread::sleep(Duration::from_millis(20))).is_ok()
        });
        if !locked {
            return Err(Error::Flags("another node is using this data folder"));
        }
        file.write_all(format!("{:<10}\n", std::process::id()).as_bytes())?;
        Ok(file)
    }

    async fn serve(&self) -> Result<()> {
        let own_secret = self.dir.join("secret");
        let secret = self.keys.secret(self.peers.is_empty().then_some(&own_secret))?;
        let (keys, map) = (self.keys.keys(&secret), self.map()?);
        let identity = Identity::open(&self.dir, self.id, &map)?.into();
        let dialer = Dialer {
            own: self.id,
            identity,
            secret,
            founding: map.founding,
            tls: self.tls.load()?,
        };
        if !founding::is_used(&self.dir) && !founding::is_due(&self.dir) {
            if map.addresses.len() == 1 {
                return Err(Error::NotFounded(self.dir.clone()));
            }
            tracing::warn!(
                "the folder is empty, so this node waits for copies from the others; \
                 a new store needs `store found` on each founder's empty folder first"
            );
        }
        recovery::set_aside_if_damaged(&self.dir, self.id, &map, &dialer).await?;

        let stop = stop_signal()?;
        let (failures, mut failure) = mpsc::unbounded_channel();
        // The engines panic on some garbled files.
        let open = || {
            let mut disk = Disk::open(&self.dir)?;
            disk.sync_delay = *self.sync_delay;
            Node::start(self.id, disk, map, dialer, self.accept_loss, failures)
        };
        let node = catch_unwind(AssertUnwindSafe(open)).unwrap_or(Err(Error::Corrupt))?;
        let listener = http::listen(&self.listen)
            .await
            .map_err(|error| Error::Listen(self.listen.clone(), error))?;
        tracing::info!(id = self.id, address = %listener.local_addr()?, "serving");
        janitor::start(&node, *self.tuning.scrub_every)?;
        tokio::spawn(gossip::run(node.clone()));
        tokio::spawn(placement::run(node.clone(), *self.tuning.dead_after));
        tokio::spawn(staged::run(node.clone(), *self.tuning.dead_after));
        tokio::spawn(Throttle::run(node.clone()));
        let reserve_mib = self.tuning.reserve_mib;
        node.spawn_thread("space", move |node| space::watch(node, reserve_mib))?;
        let serving =
            tokio::spawn(http::serve(listener, node.clone(), self.tuning.bucket.clone(), keys));

        tokio::select! {
            Some(error) = failure.recv() => {
                node.disk.ballast.freeze();
                return Err(error);
            }
            () = stop => {}
        }
        tracing::info!("draining");
        node.stopping.cancel();
        timeout(Duration::from_secs(15), serving).await.ok();
        timeout(Duration::from_millis(1500), hand_over(&node)).await.ok();
        Ok(())
    }

    /// The flags' addresses win over remembered ones. Cloud flags hold until an admin changes them.
    fn map(&self) -> Result<Map> {
        let nodes = self.peers.len().max(1) as u64;
        let founding =
            Founding { nodes, shards: self.tuning.shards.unwrap_or(REPLICAS as u64 * nodes) };
        if self.peers.is_empty() && self.id != 1 {
            return Err(Error::Flags("--id needs --peers"));
        }
        let added = self.added()?;
        if added.iter().any(|(node, _)| *node <= nodes) {
            return Err(Error::Flags("--added takes numbers above those of --peers"));
        }
        if nodes == 1 && self.id != 1 && added.iter().all(|(node, _)| *node != self.id) {
            return Err(Error::Flags(
                "a cluster with one founder grows only if every node's command, the founder's \
                 above all, names the new nodes in --added",
            ));
        }
        let mut cloud = Cloud::default();
        self.cloud.check(self.tls.tls_cert.is_some())?;
        cloud.change(&self.cloud);
        let mut map = Map::new(founding, cloud);
        map.addresses.extend((1..).zip(self.peers.iter().cloned()).chain(added));
        map.addresses
            .entry(self.id)
            .or_insert(self.advertise.as_ref().unwrap_or(&self.listen).clone());
        match disk::load_map(&self.dir)? {
            Some(saved) if saved.founding != founding => {
                return Err(Error::Flags(
                    "--peers and --shards must stay as the cluster was founded",
                ));
            }
            Some(saved) => map.merge(saved),
            None => {}
        }
        Ok(map)
    }

    fn added(&self) -> Result<Vec<(NodeId, String)>> {
        let listed = self.added_file.as_ref().map(std::fs::read_to_string).transpose();
        let listed = listed.map_err(|_| Error::Flags("--added-file cannot be read"))?;
        let listed = listed.iter().flat_map(|text| text.split_whitespace()).map(|line| {
            added_node(line).map_err(|_| Error::Flags("--added-file takes lines of ID=HOST:PORT"))
        });
        self.added.iter().cloned().map(Ok).chain(listed).collect()
    }
}

fn added_node(text: &str) -> Result<(NodeId, String), &'static str> {
    let parse = |(node, address): (&str, &str)| Some((node.parse().ok()?, address.to_owned()));
    text.split_once('=').and_then(parse).ok_or("expected ID=HOST:PORT")
}

fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Waits for the replicas, which see that the node is stopping, to pass on their leadership.
async fn hand_over(node: &Node) {
    let can_hand_over = |report: &crate::replica::Report| {
        report.followers.iter().any(|follower| follower.can_lead())
    };
    while node.replicas.reports().await.unwrap_or_default().iter().any(can_hand_over) {
        sleep(Duration::from_millis(50)).await;
    }
}
