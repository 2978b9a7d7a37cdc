//! New rows of PyIceberg's whose empty lists [may have been null](null_lists).

use ledgerline_data::{Reader, Shape};

use super::adopt::{self, Upload};
use super::files::Folder;
use super::summary::EMPTY_LISTS;
use super::wish::Wish;
use crate::client::Library;
use crate::failure::{Result, invalid};
use crate::null_lists::{self, Misread};

/// Refuses them, unless the job says that they are meant to be empty.
pub async fn check(
    folder: Folder<'_>,
    shape: &Shape,
    wish: &Wish,
    uploads: &[Upload],
    library: Library,
) -> Result<()> {
    let names = null_lists::columns_at_risk(shape.definition(), Misread::OfStructs);
    let are_meant = wish.summaries(EMPTY_LISTS).any(|it| it.eq_ignore_ascii_case("true"));
    if library != Library::PyIceberg || names.is_empty() || are_meant {
        return Ok(());
    }
    let new = Vec::from_iter(uploads.iter().filter(|upload| upload.is_appended));
    let batches = folder.read(Reader::new(shape, &names, None)?, new);
    match null_lists::find_empty(batches).await.map_err(adopt::refuse)? {
        Some(path) => Err(invalid(format!(
            "{path:?} is empty in some row, and PyIceberg writes a null list or map of structs as an \
             empty one. If you gave it no such null, pass snapshot_properties={{\"{EMPTY_LISTS}\": \
             \"true\"}}. Or else write these rows with Ledgerline's own `append`"
        ))),
        None => Ok(()),
    }
}
