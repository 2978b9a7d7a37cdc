//! What a process can tell of the volumes under a path.
//!
//! An empty mount point looks like the place for a new lake, and all that the lake wrote is away with
//! its volume. So the machine is asked which volumes it expects, and each user has notes of where
//! lakes were seen. A note counts only while its mount point is bare, so it never keeps anyone from
//! deleting a lake and beginning another on the same volume.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use super::anchor::Away;
use crate::address::resolve;

const UNITS: [&str; 2] = ["/etc/systemd/system", "/run/systemd/system"];
/// The root is never away. A sandbox may have the others to itself, and their lakes come and go.
const NOT_NOTED: [&str; 4] = ["/", "/tmp", "/var/tmp", "/dev/shm"];

/// A folder of a file system, shown at a point.
struct Mount {
    device: String,
    folder: PathBuf,
    point: PathBuf,
}

/// None where the system does not tell.
fn mounts() -> Option<Vec<Mount>> {
    let table = fs::read("/proc/self/mountinfo").ok()?;
    let mount = |line: &str| {
        let mut fields = line.split(' ').skip(2);
        let (device, folder, point) = (fields.next()?, fields.next()?, fields.next()?);
        Some(Mount { device: device.to_owned(), folder: unescape(folder), point: unescape(point) })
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

/// Fails if a place that looks new may only be waiting for its volume.
pub(super) fn refuse_absent(root: &Path) -> io::Result<()> {
    if let Some(link) = root.ancestors().find(|path| path.is_symlink() && !path.exists()) {
        return Err(Away::error(format!("the link {} leads nowhere", link.display())));
    }
    let (root, Some(mounts)) = (resolve(root), mounts()) else { return Ok(()) };
    if let Some(point) = expected().into_iter().find(|point| awaits(&root, point, &mounts)) {
        let why = format!("{point:?} is in /etc/fstab or has a mount unit, but is not mounted");
        return Err(Away::error(why));
    }
    heed_note(&root, None, &mounts)
}

/// Fails if the lake was last seen on a volume that is away. `found` is the inode of the root, if a
/// lake lies there all the same: a copy that the volume hid, or the very folder that was mounted.
fn heed_note(root: &Path, found: Option<u64>, mounts: &[Mount]) -> io::Result<()> {
    let Some(note) = note_of(root) else { return Ok(()) };
    let noted = note.read_link().ok().and_then(|link| {
        Some((link.parent()?.to_owned(), link.file_name()?.to_str()?.parse::<u64>().ok()?))
    });
    match noted {
        Some((point, inode)) if found != Some(inode) && awaits(root, &point, mounts) => {
            Err(Away::error(format!(
                "this lake lay on a volume at {point:?}, which is not mounted: mount it, or remove \
                 {note:?} to use this place without it"
            )))
        }
        _ => Ok(()),
    }
}

/// Whether `root` lies under a mount point, and nothing is mounted there or on the way down to it.
fn awaits(root: &Path, point: &Path, mounts: &[Mount]) -> bool {
    point.parent().is_some()
        && root.starts_with(point)
        && !holder(mounts, root).is_some_and(|mount| mount.point.starts_with(point))
}

/// The mount points that the machine is set up to have.
fn expected() -> Vec<PathBuf> {
    let units = UNITS.iter().flat_map(fs::read_dir).flatten().flatten().map(|unit| unit.path());
    let units = units.filter(|unit| unit.extension().is_some_and(|kind| kind == "mount"));
    let units = Vec::from_iter(units.flat_map(fs::read_to_string));
    points_in(&fs::read_to_string("/etc/fstab").unwrap_or_default(), &units)
}

fn points_in(fstab: &str, units: &[String]) -> Vec<PathBuf> {
    let lines = fstab.lines().filter(|line| !line.trim_start().starts_with('#'));
    let listed = lines.filter_map(|line| line.split_whitespace().nth(1)).map(unescape);
    let settings = units.iter().flat_map(|unit| unit.lines()).filter_map(|it| it.split_once('='));
    let points = settings.filter(|(name, _)| name.trim() == "Where");
    listed.chain(points.map(|(_, point)| point.trim().into())).collect()
}

/// Notes the mount point under a lake, if it may go away, and the inode of its root. Fails if the
/// lake only lies in the place of one that is away. A user with no home does without.
pub(super) fn remember(root: &Path, inode: u64) -> io::Result<()> {
    let root = resolve(root);
    let (Some(mounts), Some(note)) = (mounts(), note_of(&root)) else { return Ok(()) };
    heed_note(&root, Some(inode), &mounts)?;
    let point = holder(&mounts, &root).map(|it| &it.point);
    let point = point.filter(|point| NOT_NOTED.iter().all(|it| *point != Path::new(it)));
    let link = point.map(|point| point.join(inode.to_string()));
    if note.read_link().ok() != link {
        let _ = fs::remove_file(&note);
        if let Some((link, folder)) = link.zip(note.parent()) {
            let _ = fs::create_dir_all(folder).and_then(|()| symlink(link, &note));
        }
    }
    Ok(())
}

/// A note is a link, since one is made whole in one step. Its name is the FNV-1a of the lake's path.
fn note_of(root: &Path) -> Option<PathBuf> {
    let folder = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")))?;
    let hash = root.as_os_str().as_bytes().iter().fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| {
        (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3)
    });
    Some(state.join(format!("ledgerline/volumes/{hash:016x}")))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_expects_the_volumes_of_its_table_and_of_its_units() {
        let fstab = "# /dev/sdc /srv ext4\n/dev/sdb /srv/big\\040disk/ xfs\n";
        let unit = "[Mount]\nWhat=/dev/sdd\n#Where=/old\nWhere = /srv/a b\n".to_owned();
        assert_eq!(points_in(fstab, &[unit]), ["/srv/big disk", "/srv/a b"].map(PathBuf::from));
    }

    #[test]
    fn a_mount_point_with_nothing_mounted_is_no_place_for_a_new_lake() {
        let (root, point) = (Path::new("/srv/big disk/lake"), Path::new("/srv/big disk/"));
        let at = unescape("/srv/big\\040disk");
        let mounted = Mount { device: "8:16".to_owned(), folder: "/".into(), point: at };
        assert!(awaits(root, point, &[]));
        assert!(!awaits(root, point, &[mounted]));
        assert!(!awaits(root, Path::new("/"), &[]));
        // A sandbox may have the machine's table, and only a part of the volume.
        let part = Mount { device: "8:16".to_owned(), folder: "/lake".into(), point: root.into() };
        assert!(!awaits(root, point, &[part]));
        assert!(!awaits(Path::new("/srv/big disks/lake"), point, &[]));
    }
}
