//! A condition that no commit has added a row with one of a write's keys, even without claiming it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Change, DataFile, FileName, Filter, KeySet, Location};

/// Has a change refused if a commit after its basis changed a key that it claims, by whatever means.
///
/// Claims alone tell that only of commits which claim their keys. Appends and overwrites do not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guard {
    /// Every row with one of those keys meets this.
    pub keys: Filter,
    /// False if its writer looks at the new rows' keys for itself, before it asks for a verdict.
    pub minds_new_rows: bool,
    /// The keys of the new files that its committer has read for it. No writer can send these.
    #[serde(skip)]
    pub files_read: BTreeMap<FileName, Arc<KeySet>>,
}

impl Guard {
    /// One for the keys within this filter.
    pub fn new(keys: Filter) -> Self {
        Self { keys, minds_new_rows: true, files_read: BTreeMap::new() }
    }

    /// The files of a change that may hold one of its keys, which that change does not claim.
    pub fn doubts<'a>(&'a self, theirs: &'a Change) -> impl Iterator<Item = &'a DataFile> {
        let files = theirs.unclaimed_files().take_while(|_| self.minds_new_rows);
        files.filter(|file| self.keys.may_match(&file.bounds))
    }

    /// The keys of a file, if its committer has read them.
    pub(crate) fn keys_in(&self, file: &DataFile) -> Option<&KeySet> {
        let Location::Own(name) = &file.location else { return None };
        self.files_read.get(name).map(Arc::as_ref)
    }
}

impl Change {
    /// Whether it adds rows whose keys only its files can tell.
    pub fn has_unlisted_keys(&self) -> bool {
        self.appended.is_none() && self.unclaimed_files().next().is_some()
    }

    fn unclaimed_files(&self) -> impl Iterator<Item = &DataFile> {
        let claims_amends = self.by_key.is_some() || self.claims_taken;
        let new = self.add.iter().take_while(|_| !self.operation.keeps_rows());
        new.filter(move |file| !(file.amends && claims_amends))
    }
}
