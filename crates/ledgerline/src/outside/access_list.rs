//! Linux's access control lists, which give and take rights that a file's mode does not show.

use std::io;
use std::path::Path;

use rustix::io::Errno;

const LARGEST_ATTRIBUTE: usize = 64 << 10;
const NAMED_USER: u8 = 0x02;
const OWNING_GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;
const MASK: u8 = 0x10;

/// Each entry's kind and rights. It is empty if the mode says all.
pub struct AccessList(Vec<(u8, u32)>);

impl AccessList {
    pub fn of(path: &Path) -> io::Result<Self> {
        Self::read(path, "system.posix_acl_access")
    }

    /// The list that what is made in this folder inherits.
    pub fn default_in(folder: &Path) -> io::Result<Self> {
        Self::read(folder, "system.posix_acl_default")
    }

    /// After a version of four bytes, each entry has a kind and rights of two bytes each, and an id.
    fn read(path: &Path, attribute: &str) -> io::Result<Self> {
        let mut bytes = vec![0; LARGEST_ATTRIBUTE];
        let length = match rustix::fs::getxattr(path, attribute, &mut bytes[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => 0,
            Err(_) if !cfg!(target_os = "linux") => 0,
            length => length?,
        };
        let entries = bytes.get(4..length).unwrap_or_default().chunks_exact(8);
        Ok(Self(entries.map(|entry| (entry[0], entry[2].into())).collect()))
    }

    /// Whether a user or a group that it names has this right.
    pub fn grants_by_name(&self, right: u32) -> bool {
        self.rights_of(&[NAMED_USER, NAMED_GROUP]).any(|rights| rights & right != 0)
    }

    /// Whether a user that it names, or any of its groups, lacks this right.
    pub fn denies(&self, right: u32) -> bool {
        self.rights_of(&[NAMED_USER, OWNING_GROUP, NAMED_GROUP]).any(|rights| rights & right == 0)
    }

    fn rights_of(&self, kinds: &[u8]) -> impl Iterator<Item = u32> {
        let mask = self.0.iter().find(|(kind, _)| *kind == MASK).map_or(u32::MAX, |it| it.1);
        self.0.iter().filter(|(kind, _)| kinds.contains(kind)).map(move |(_, rights)| rights & mask)
    }
}
