//! Founding a store: `store found`.
//!
//! A new store and one that has lost its disks look alike, so the operator says which it is.
//! The command leaves a marker in a founding node's folder, and the node's first start uses it up.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::disk::{replace_file, sync_folder};
use crate::{Error, Result};

const MARKER: &str = "founding";

/// The flags of `store found`.
#[derive(clap::Args)]
pub struct Found {
    /// The node's data folder, which no node may have used
    #[arg(long)]
    pub dir: PathBuf,
}

pub fn found(folder: &Path) -> Result<()> {
    if is_used(folder) {
        return Err(Error::Used(folder.to_owned()));
    }
    std::fs::create_dir_all(folder)?;
    replace_file(&folder.join(MARKER), b"")
}

/// Whether a node has ever run on the folder.
pub fn is_used(folder: &Path) -> bool {
    ["data", "map.json"].iter().any(|name| folder.join(name).exists())
}

/// Whether the node has yet to make its founding replicas.
pub fn is_due(folder: &Path) -> bool {
    folder.join(MARKER).exists()
}

/// For when those replicas are on disk.
pub fn finish(folder: &Path) -> Result<()> {
    match std::fs::remove_file(folder.join(MARKER)) {
        Ok(()) => sync_folder(folder),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
    }
}
