//! Which table's cleanup may delete a source's files.
//!
//! An object in the source's folder names that table. So two tables cannot both own the files, and
//! nobody can have a cleaner delete in a folder in which they could not write themselves.

use std::collections::BTreeSet;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_cleanup::Outside;
use ledgerline_format::Adoption;

use super::inventory::{FILES_AT_ONCE, Inventory, Store, refuse};
use crate::{Definition, Error, Lake, Result, TableId};

const MARKER: &str = "_ledgerline_owner";

/// Makes a table the owner, unless another is.
pub async fn claim(
    store: Store<'_>,
    table: TableId,
    definition: &Definition,
    inventory: &Inventory,
) -> Result<()> {
    let Some(adoption) = &definition.adoption else { return Ok(()) };
    if let Some(stray) = inventory.files.iter().find(|entry| !adoption.encloses(entry.uri())) {
        return Err(refuse(format!(
            "{} as its own: it lies outside {}",
            stray.uri(),
            adoption.root
        )));
    }
    let (lake, ours) = (store.lake, signature(store.lake, table));
    let folder = lake.outside().folder(&adoption.root, lake.logs().objects())?;
    if folder.get(MARKER, None, Hedging::Normal).await?.is_none() {
        refuse_other_owners(store, inventory, &ours).await?;
    }
    match folder.claim(MARKER, ours, Hedging::Normal).await? {
        Claim::Won => Ok(()),
        Claim::Lost(owner) => Err(taken(&adoption.root, &owner)),
    }
}

/// Looks in every folder that encloses a file, as far up as the credentials reach, since a table
/// may own a part of this source, or a folder of which this source is a part.
async fn refuse_other_owners(store: Store<'_>, inventory: &Inventory, ours: &Bytes) -> Result<()> {
    let folders = inventory.files.iter().flat_map(|entry| enclosing_folders(entry.uri()));
    let look = async |folder: &str| match store.find(&format!("{folder}{MARKER}"), None).await {
        Ok(Some(owner)) if owner != ours => Err(taken(folder, &owner)),
        Ok(_) | Err(Error::Denied(_) | Error::InvalidInput(_)) => Ok(()),
        Err(error) => Err(error),
    };
    let looks = Vec::from_iter(BTreeSet::from_iter(folders).into_iter().map(look));
    stream::iter(looks).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

fn enclosing_folders(uri: &str) -> impl Iterator<Item = &str> {
    let path = uri.find("://").map_or(0, |scheme| scheme + 3);
    uri[path..].match_indices('/').map(move |(slash, _)| &uri[..=path + slash])
}

fn taken(folder: &str, owner: &[u8]) -> Error {
    Error::AlreadyExists(format!(
        "these files belong to {}. If there is no such table, delete {folder}{MARKER}",
        String::from_utf8_lossy(owner),
    ))
}

fn signature(lake: &Lake, table: TableId) -> Bytes {
    format!("{}tables/{table}", lake.uri()).into()
}

#[async_trait]
impl Outside for Lake {
    async fn folder(&self, table: TableId, adoption: &Adoption) -> Result<Option<Objects>> {
        let folder = self.outside().folder(&adoption.root, self.logs().objects())?;
        let owner = folder.get(MARKER, None, Hedging::Normal).await?.map(|object| object.bytes);
        if owner != Some(signature(self, table)) {
            tracing::warn!(%table, root = adoption.root, "its files stay, as its {MARKER} does not name it");
            return Ok(None);
        }
        Ok(Some(folder))
    }
}
