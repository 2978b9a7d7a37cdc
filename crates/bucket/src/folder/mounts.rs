//! Tells which mount shows a folder, of what kind that is, and when two show the same one.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_format::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::address::resolve;
use crate::is_switched_on;

const ONE_MACHINE: &str = "LEDGERLINE_ONE_MACHINE";
/// The kinds of file system that only one machine writes to: on its disks, in its memory, in images
/// that never change, in layers over those, and on the host of its containers.
const LOCAL: &str = "apfs bcachefs btrfs exfat ext2 ext3 ext4 f2fs fuseblk hfsplus jffs2 jfs lxfs \
    nilfs2 ntfs ntfs3 reiserfs ubifs vfat wslfs xfs zfs \
    devtmpfs ramfs rootfs tmpfs \
    erofs iso9660 squashfs squashfuse udf \
    aufs ecryptfs encfs fuse-overlayfs gocryptfs overlay overlayfs shiftfs \
    fakeowner grpcfuse virtiofs";

/// A folder of a file system, shown at a point.
struct Mount {
    device: String,
    folder: PathBuf,
    point: PathBuf,
    kind: String,
}

/// None where the system does not tell.
fn mounts() -> Option<Vec<Mount>> {
    let table = fs::read("/proc/self/mountinfo").ok()?;
    let mount = |line: &str| {
        let mut fields = line.split(' ').skip(2);
        let (device, folder, point) = (fields.next()?, fields.next()?, fields.next()?);
        let kind = fields.skip_while(|it| *it != "-").nth(1)?.to_owned();
        let (folder, point) = (unescape(folder), unescape(point));
        Some(Mount { device: device.to_owned(), folder, point, kind })
    };
    Some(String::from_utf8_lossy(&table).lines().filter_map(mount).collect())
}

fn unescape(field: &str) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    escapes.iter().fold(field.to_owned(), |path, (code, letter)| path.replace(code, letter)).into()
}

fn holder<'a>(mounts: &'a [Mount], path: &Path) -> Option<&'a Mount> {
    let above = mounts.iter().filter(|mount| path.starts_with(&mount.point));
    above.max_by_key(|mount| mount.point.as_os_str().len())
}

/// Fails on a file system that may hide another machine's writes for a while, unless the user
/// says that there is no other.
pub fn refuse_network(path: &Path) -> Result<()> {
    // A look inside has an automounter mount it.
    let (_, place) = (path.join(".").metadata(), resolve(path));
    let mounts = mounts().unwrap_or_default();
    let Some(mount) = holder(&mounts, &place) else { return Ok(()) };
    let kind = mount.kind.trim_start_matches("fuse.");
    // Imported files are read from the root of all, and no lake lies there.
    if LOCAL.split(' ').any(|it| it == kind)
        || path.parent().is_none()
        || is_switched_on(ONE_MACHINE)
    {
        return Ok(());
    }
    Err(Error::InvalidInput(format!(
        "{} is on {kind}, which may be a network file system, whose caches can hide other machines' \
         commits. Use a bucket or a local disk, or set {ONE_MACHINE}=1 if no other machine uses \
         this lake",
        path.display()
    )))
}

/// The mounted file system that has a folder.
pub(super) struct Volume {
    /// Tells it from others, but may change when it is mounted again.
    pub id: u64,
    /// How many names the path of its mount point has. One that was mounted deeper hid this one.
    pub depth: usize,
}

impl Volume {
    /// `path` has no links in it.
    pub fn of(path: &Path) -> io::Result<Self> {
        let (device, mounts) = (path.metadata()?.dev(), mounts().unwrap_or_default());
        let mount = holder(&mounts, path).map(|it| (&it.folder, &it.point));
        let depth = mount.map_or(0, |(_, point)| point.components().count());
        Ok(Self { id: xxh3_64(format!("{device} {mount:?}").as_bytes()), depth })
    }
}

/// Of the paths by which mounts show one place, the same one whichever is given.
/// `path` has no links in it, and its end need not exist.
pub fn first_mount_of(path: &Path) -> PathBuf {
    let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let first = || {
        let mounts = mounts()?;
        let own = holder(&mounts, path)?;
        let within = own.folder.join(path.strip_prefix(&own.point).ok()?);
        let missing = path.ancestors().position(Path::exists)?;
        let others = mounts.iter().filter(|mount| mount.device == own.device);
        let mut paths = others.filter_map(|mount| {
            Some(mount.point.join(within.strip_prefix(&mount.folder).ok()?).components().collect())
        });
        // A later mount may hide it there.
        let found = |path: &Path| inode(path.ancestors().nth(missing)?);
        paths.find(|other: &PathBuf| found(other) == found(path))
    };
    first().unwrap_or_else(|| path.to_owned())
}
