//! Where a process reads imported files if it has not been told: only where it would lend the
//! lake's writers nothing.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::access_list::AccessList;
use super::{absolute, is_in_a_table};

const READ: u32 = 4;
const WRITE: u32 = 2;
const SEARCH: u32 = 1;

/// Whether a process with a handle on the lake at `lake` may open `uri` by default.
///
/// Rights within a bucket are unknown to a reader. But a seal holds a file's checksums, which only a
/// writer who could read the file can have given, and no row is decoded unless they match.
pub fn is_within_reach(lake: &str, uri: &str, is_sealed: bool) -> bool {
    if is_in_a_table(uri) || uri.split('/').any(|part| part == "..") {
        return false;
    }
    // Only this program writes to a lake in its memory, or in a bucket of its own making.
    if lake.is_empty() || lake.starts_with("memory:") {
        return true;
    }
    match absolute(lake) {
        Ok(lake) if lake.contains("://") => {
            uri.starts_with(&format!("{}/", lake.trim_end_matches('/')))
                || is_sealed && uri.split('/').take(3).eq(lake.split('/').take(3))
        }
        Ok(folder) => is_shared_with_writers(Path::new(&folder), uri).unwrap_or(false),
        Err(_) => false,
    }
}

/// Whether all who can write in a lake's folder could read `uri` themselves, by its permissions.
fn is_shared_with_writers(folder: &Path, uri: &str) -> std::io::Result<bool> {
    let lake = folder.metadata()?;
    let me = Path::new("/proc/self").metadata().map(|process| process.uid()).ok();
    let is_trusted = lake.uid() == 0 || Some(lake.uid()) == me;
    // Those whom a list names may be anyone. The default list is that of the tables' folders.
    let lists = [AccessList::of(folder)?, AccessList::default_in(folder)?];
    let by_others = lake.mode() & WRITE != 0 || lists.iter().any(|it| it.grants_by_name(WRITE));
    let by_group = lake.mode() >> 3 & WRITE != 0;
    if is_trusted && !by_group && !by_others {
        return Ok(true);
    } else if !uri.starts_with('/') {
        return Ok(false);
    }
    let allows = |it: &Metadata, right: u32| {
        let others = it.mode() & right != 0;
        let group = others || it.gid() == lake.gid() && it.mode() >> 3 & right != 0;
        let owner = group || is_trusted || it.uid() == lake.uid();
        owner && (group || !by_group) && (others || !by_others)
    };
    // The writers get through the folders above the lake. A missing file is left to its reader.
    let mut path = Path::new(uri).ancestors().take_while(|it| !folder.starts_with(it)).enumerate();
    Ok(path.all(|(height, it)| {
        let right = if height == 0 { READ } else { SEARCH };
        it.metadata().ok().is_none_or(|metadata| {
            allows(&metadata, right) && AccessList::of(it).is_ok_and(|list| !list.denies(right))
        })
    }))
}
