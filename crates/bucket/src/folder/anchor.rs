//! Tells the lake's folder from whatever else may come to lie at its path.
//!
//! A file system says "no such file" just as readily when its volume is not mounted, or when the
//! folder was emptied or swapped for another. So a handle remembers what it has seen of the lake
//! that is never deleted, and a request counts only while all of that is still there.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use parking_lot::Mutex;

use super::directory::Directory;
use super::if_present;

/// The folder that a lake has from its first write.
pub const HOME: &str = "lake";
/// The folders in the root that stay when they are empty.
pub const LASTING: [&str; 2] = [HOME, "tables"];
/// An empty file in [`HOME`], made once. No copy of it has its inode and its time of birth.
pub const ANCHOR: &str = ".anchor";

/// What a handle has seen.
#[derive(Debug, Default)]
pub struct Anchor(Mutex<Signs>);

/// The signs of a lake. A folder with none is no lake yet, and may give way to any other.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Signs {
    /// The root's device and inode, if there is any other sign.
    root: Option<(u64, u64)>,
    /// The same for each of [`LASTING`], which may be mount points themselves.
    folders: [Option<(u64, u64)>; LASTING.len()],
    anchor: Option<(u64, Option<SystemTime>)>,
}

impl Signs {
    fn of(root: &Directory) -> io::Result<Self> {
        let mut signs = Self::default();
        for (name, sign) in LASTING.iter().zip(&mut signs.folders) {
            let folder = if_present(root.metadata_of(name))?.filter(|it| it.is_dir());
            *sign = folder.map(|it| (it.dev(), it.ino()));
        }
        if signs.folders[0].is_some() {
            let anchor = if_present(root.child(HOME).and_then(|home| home.metadata_of(ANCHOR)))?;
            signs.anchor = anchor.map(|it| (it.ino(), it.created().ok()));
        }
        if signs != Self::default() {
            signs.root = Some(root.metadata().map(|it| (it.dev(), it.ino()))?);
        }
        Ok(signs)
    }

    fn are_among(&self, others: &Self) -> bool {
        self.root.is_none_or(|root| others.root == Some(root))
            && self.anchor.is_none_or(|anchor| others.anchor == Some(anchor))
            && self
                .folders
                .iter()
                .zip(others.folders)
                .all(|(seen, it)| seen.is_none() || *seen == it)
    }
}

impl Anchor {
    /// Opens the root. It is `NotFound` only if this handle has seen no lake there.
    pub fn open(&self, path: &Path) -> io::Result<Directory> {
        if path.parent().is_none() {
            // Imported files are read from here, and no lake lies here.
            return Directory::root(path);
        }
        loop {
            // Taken first, since the signs that another thread sees meanwhile may be newer than ours.
            let seen = *self.0.lock();
            let root = if_present(Directory::root(path))?;
            let signs = root.as_ref().map(Signs::of).transpose()?.unwrap_or_default();
            if !seen.are_among(&signs) {
                return Err(Away::error(
                    "the lake's folder was unmounted, emptied or replaced: bring it back, or open \
                     the lake again if that was meant",
                ));
            }
            let mut latest = self.0.lock();
            if *latest == seen {
                *latest = signs;
                return root.ok_or_else(|| io::ErrorKind::NotFound.into());
            }
        }
    }

    /// A number that tells the folder which the handle has seen from its copies.
    pub fn copy(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(format!("{:?}", *self.0.lock()).as_bytes())
    }

    /// Whether the handle has seen the file [`ANCHOR`].
    pub fn holds(&self) -> bool {
        self.0.lock().anchor.is_some()
    }
}

/// The cause of a [`crate::Failure::Away`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Away(String);

impl Away {
    pub fn error(why: impl Into<String>) -> io::Error {
        io::Error::other(Self(why.into()))
    }

    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}
