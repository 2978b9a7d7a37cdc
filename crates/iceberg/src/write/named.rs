//! The table's files that an engine means by the paths which it was shown.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline::{LiveFile, Table};

use crate::mirror::bundles;
use crate::mirror::copies::original_of;

/// For each URI, those of `files` whose rows lie there, in that order. None if one names any other.
pub fn files_at<'a>(
    table: &Table,
    files: &[LiveFile],
    uris: impl IntoIterator<Item = &'a String>,
) -> Option<BTreeMap<&'a str, Vec<LiveFile>>> {
    let by_id = |id| Some(files[files.binary_search_by_key(&id, |live| live.id).ok()?].clone());
    let (mut found, mut plain) = (BTreeMap::new(), BTreeSet::new());
    for uri in uris {
        let copied = original_of(table, uri).map(|id| [id].into());
        match copied.or_else(|| bundles::files_of(table, uri)) {
            Some(ids) => _ = found.insert(&**uri, ids.iter().map(by_id).collect::<Option<_>>()?),
            None => _ = plain.insert(&**uri),
        }
    }
    let (lake, id) = (table.lake(), table.id());
    for live in files {
        // Manifests that 0.3.0 stored name a carried file by its own key.
        for path in [lake.shown_path(id, live), lake.path(id, &live.file.location)] {
            found.extend(plain.take(&*path).map(|uri| (uri, vec![live.clone()])));
        }
    }
    plain.is_empty().then_some(found)
}
