//! Tells a table's source from any other table, and from a copy of itself.

use itertools::Itertools;
use ledgerline::{Definition, Error, Result};
use ledgerline_format::Site;

use crate::import::sources;
use crate::inventory::Inventory;
use crate::store::Store;

/// The property that has a [`Site`]'s endpoints, for a source in another kind of store than the lake.
const ENDPOINTS: &str = "adopted-endpoints";
const MOVED: &str = "if that has moved here, pass --moved or moved=True";

/// Where the source lies, which the table is to remember.
pub fn note(Store(lake): Store<'_>, inventory: &mut Inventory) -> Result<Site> {
    let (address, source) = sources::open(lake, &inventory.root)?;
    let scheme = |uri: &str| uri.split_once("://").map(|(scheme, _)| scheme.to_owned());
    let mut site = Site { address, ..Site::default() };
    // Within one scheme a handle reaches one store, so the lake itself shows which that is.
    if scheme(&site.address).is_some() && scheme(&site.address) != scheme(lake.address()) {
        site.endpoints = source.objects.bucket().destination();
        inventory.notes.push((ENDPOINTS.to_owned(), site.endpoints.iter().join(" ")));
    }
    Ok(site)
}

/// Fails if the table has adopted a source of another identity.
pub fn check_source(
    name: &str,
    earlier: Option<&Definition>,
    inventory: &Inventory,
    moved: bool,
) -> Result<()> {
    let Some(adoption) = earlier.and_then(|it| it.adoption.as_ref()) else { return Ok(()) };
    // A folder has no identity but its address.
    let are_folders = adoption.source == adoption.root && inventory.source == inventory.root;
    if adoption.source == inventory.source || are_folders && moved {
        return Ok(());
    }
    let (root, advice) =
        (&adoption.root, if are_folders { format!(": {MOVED}") } else { String::new() });
    Err(Error::AlreadyExists(format!("{name:?} adopted another table, at {root}{advice}")))
}

/// Fails unless the table's source lay at this site. A copy has its original's identity, and may
/// have gone another way since.
pub fn check_unmoved(name: &str, earlier: &Definition, site: &Site) -> Result<()> {
    let Some(adoption) = &earlier.adoption else { return Ok(()) };
    let endpoints = earlier.properties.get(ENDPOINTS).into_iter().flat_map(|it| it.split(' '));
    let known = Site {
        address: ledgerline_bucket::address(&adoption.root)?,
        endpoints: endpoints.map(|it| it.parse().unwrap_or_default()).collect(),
    };
    known.is_same(site).then_some(()).ok_or_else(|| {
        Error::InvalidInput(format!(
            "{name:?} follows the table at {}, of which this may be a copy with other rows: {MOVED}",
            known.told_from(site)
        ))
    })
}
