//! What a table remembers of the table, in another format, whose files it took in place.

use serde::{Deserialize, Serialize};

use crate::{ColumnId, Location};

/// It says how to read all the imported files of its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The source's folder, with a trailing slash.
    pub root: String,
    /// Tells the source from any other table, even in the same folder.
    pub source: String,
    /// How a field is found in a file.
    pub matching: Matching,
    /// The names that fields have in files, by ascending id. A field may have several, or none.
    pub names: Vec<(ColumnId, String)>,
    /// Whether cleanup deletes the files.
    pub owned: bool,
    /// The hashes of the files that were added more than once, ascending. Cleanup never deletes
    /// those, since one of their entries may expire while another is live.
    pub readded: Vec<u64>,
}

/// How a field is found in an adopted file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Matching {
    /// By its id, or by name where the file has no ids.
    Id,
    /// By name.
    Name,
    /// By name, in either case of ASCII letters.
    AnyCase,
}

impl Adoption {
    /// The names that a field has in files.
    pub fn names_of(&self, field: ColumnId) -> impl Iterator<Item = &str> + Clone {
        let rest = &self.names[self.names.partition_point(|(id, _)| *id < field)..];
        rest.iter().take_while(move |(id, _)| *id == field).map(|(_, name)| name.as_str())
    }

    /// Whether the file at this URI lies in the source's folder.
    pub fn encloses(&self, uri: &str) -> bool {
        uri.strip_prefix(&self.root).is_some_and(|path| path.split('/').all(|part| part != ".."))
    }

    /// Whether a file at this location was added more than once.
    pub fn has_readded(&self, location: &Location) -> bool {
        location.import_hash().is_some_and(|hash| self.readded.binary_search(&hash).is_ok())
    }

    /// The URI of a file, if cleanup is to delete it once no version needs it.
    pub fn owned_uri<'a>(&self, location: &'a Location) -> Option<&'a str> {
        let Location::Imported(uri) = location else { return None };
        (self.owned && self.encloses(uri) && !self.has_readded(location)).then_some(uri)
    }
}
