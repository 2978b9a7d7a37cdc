//! Syncing a folder, and telling every handle once that has failed.
//!
//! The kernel reports a failed write-back only to those who had the folder open, and may then count
//! its pages as clean. So the handle that is told leaves a note. That need not reach the disk: the
//! doubt lies in this machine's cache, and the note counts only until the machine starts again.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use super::anchor::Away;
use super::directory::Directory;
use super::{DRAFTS, Disk, if_allowed, if_present};
use crate::Uptime;

impl Disk {
    /// Makes a folder's entries outlast a power cut, unless it is gone.
    pub(super) fn sync(&self, folder: &Directory) -> io::Result<()> {
        if let Some(Err(error)) = if_present(folder.sync())? {
            // Some file systems cannot sync a folder at all, which loses nothing.
            if error.kind() == ErrorKind::InvalidInput {
                return Err(error);
            }
            let _ = self.failed_sync.set(error.to_string());
            let _ = self.in_folder(DRAFTS, |drafts| drafts.create_new(&note_in(drafts)?));
        }
        self.check_syncs()
    }

    /// Fails if any handle's sync has failed.
    pub(super) fn check_syncs(&self) -> io::Result<()> {
        let advice = "check the disk, and then restart the machine, or else mount the disk anew";
        if let Some(why) = self.failed_sync.get() {
            let again = "and open the lake again";
            return Err(Away::error(format!(
                "a folder could not be synced ({why}): {advice} {again}"
            )));
        }
        let Some(drafts) = if_allowed(self.open(DRAFTS))? else { return Ok(()) };
        let note = note_in(&drafts.last)?;
        if if_allowed(drafts.last.kind(&note))?.is_none() {
            return Ok(());
        }
        let note = self.root.join(DRAFTS).join(note);
        Err(Away::error(format!("a folder could not be synced: {advice} and remove {note:?}")))
    }
}

/// The name of the note. In a copy of the lake it is another.
pub(super) fn note_in(drafts: &Directory) -> io::Result<String> {
    static BOOT: LazyLock<String> =
        LazyLock::new(|| Uptime::told().map(|(boot, _)| boot).unwrap_or_default());
    Ok(format!("failed-sync-{}-{}", *BOOT, drafts.metadata()?.ino()))
}
