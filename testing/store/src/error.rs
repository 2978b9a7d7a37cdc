//! Why a node or a cluster command stops.

use std::path::PathBuf;
use std::process::ExitStatus;

use rustix::io::Errno;

/// A result with this crate's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the store itself. Refused requests get S3's errors instead.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file, socket or process call failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The engine that holds the objects failed.
    #[error("object storage: {0}")]
    Objects(#[from] lsm_tree::Error),
    /// The engine that holds the Raft logs failed.
    #[error("log storage: {0}")]
    Log(#[from] raft_engine::Error),
    /// Raft refused a step that must succeed.
    #[error("consensus: {0}")]
    Raft(#[from] raft::Error),
    /// A stored or received record does not parse.
    #[error("unreadable record: {0}")]
    Decode(#[from] rmp_serde::decode::Error),
    /// Stored data is missing or fails its checksum.
    #[error("a replica is corrupt")]
    Corrupt,
    /// The Raft logs end before a batch that was synced.
    #[error("the log is damaged: {found} of its {synced} batches can be read")]
    ShortLog {
        /// How many batches were ever written, up to the last that can be read.
        found: u64,
        /// How many were synced.
        synced: u64,
    },
    /// A JSON file or argument does not parse.
    #[error("invalid JSON: {0}")]
    Json(#[from] serde_json::Error),
    /// An admin call to a node failed.
    #[error("admin call failed: {0}")]
    Admin(#[from] reqwest::Error),
    /// The address to listen on is taken or not ours.
    #[error("cannot listen on {0}: {1}")]
    Listen(String, std::io::Error),
    /// A certificate or key cannot be used.
    #[error("TLS: {0}")]
    Tls(#[from] Box<dyn std::error::Error + Send + Sync>),
    /// The flags contradict each other or the data folder.
    #[error("{0}")]
    Flags(&'static str),
    /// A store cannot be founded in a folder that a node has used.
    #[error("a node has already run in {0}: a store is founded once, in empty folders")]
    Used(PathBuf),
    /// A node that has no other to copy from was started on an empty folder.
    #[error(
        "{0} holds no store: put its data back, or start a new one with `store found --dir {0}`"
    )]
    NotFounded(PathBuf),
    /// The folder was not made by `cluster up`.
    #[error("no cluster in {0}")]
    NoCluster(PathBuf),
    /// The folder is a copy of a cluster's, or was moved.
    #[error("{to} holds a cluster that was made in {from}, and runs only there")]
    Moved {
        /// Where `cluster up` made it.
        from: PathBuf,
        /// Where it was found.
        to: PathBuf,
    },
    /// The command that starts the cluster's lake failed, with these words.
    #[error("the lake did not start: {0}")]
    NoLake(String),
    /// The cluster has no node with this number.
    #[error("the cluster has no node {0}")]
    NoNode(u64),
    /// A process exited or did not become healthy in time.
    #[error(
        "a server did not start ({}); {log} ends with: {last_words}",
        exit.map_or("not healthy in time".into(), |exit| exit.to_string())
    )]
    NotStarted {
        /// Where its output went.
        log: PathBuf,
        /// Empty if it is still running.
        exit: Option<ExitStatus>,
        /// The log's last line.
        last_words: String,
    },
    /// One of the node's threads ended without being asked to.
    #[error("a thread of the node died")]
    ThreadDied,
}

/// Whether a read failed for a fault of the disk or of its file system.
pub(crate) fn is_disk_fault(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{NotFound, PermissionDenied};
    !is_shortage(error) && !matches!(error.kind(), NotFound | PermissionDenied)
}

fn is_shortage(error: &std::io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

impl Error {
    /// Whether the process lacked descriptors or memory, which says nothing about its files.
    pub(crate) fn is_shortage(&self) -> bool {
        matches!(self, Self::Io(error) | Self::Objects(lsm_tree::Error::Io(error)) if is_shortage(error))
    }

    /// Whether stored bytes are wrong, as opposed to the disk refusing a call.
    pub(crate) fn is_corruption(&self) -> bool {
        let garbled = |error: &std::io::Error| {
            use std::io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
            matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
        };
        match self {
            Self::Objects(lsm_tree::Error::Io(error))
            | Self::Log(raft_engine::Error::Io(error)) => garbled(error),
            Self::Log(raft_engine::Error::TryAgain(_) | raft_engine::Error::Full) => false,
            Self::Log(_) | Self::Objects(_) | Self::Decode(_) => true,
            Self::Corrupt | Self::ShortLog { .. } => true,
            _ => false,
        }
    }
}
