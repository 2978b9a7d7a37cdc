//! Pins as tags.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::future::join_all;
use ledgerline::{TableId, TableView, Version};
use ledgerline_format::Catalog;
use lru::LruCache;
use parking_lot::Mutex;

use super::history::Snapshot;
use super::{Mirrors, Served};
use crate::format::Format;
use crate::schema::Schema;

/// A tag needs its version's manifests before anyone asks for it, and every day anew.
const MOST_VERSIONS: usize = 8;
const VERSIONS_REMEMBERED: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The snapshot of a version that is not in the history, with its schema.
pub type Apart = Arc<(Snapshot, Schema)>;

pub struct Tag {
    pub name: String,
    pub version: Version,
    pub apart: Option<Apart>,
}

/// The pinned versions that have been shown, by day.
pub struct Tagged(Mutex<LruCache<(TableId, Format, u64, Version), Apart>>);

impl Tagged {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(VERSIONS_REMEMBERED)))
    }
}

impl Mirrors {
    /// A tag for each of a table's pins in `names`, but for those that cannot be shown.
    pub async fn tags(&self, served: &Served, names: &Catalog) -> Vec<Tag> {
        let (table, mirror) = (served.view.table(), &served.mirror);
        let now = table.lake().logs().objects().now();
        let (mut tags, mut others) = (Vec::new(), Vec::new());
        for (name, pin) in
            names.pins.iter().filter(|(name, pin)| pin.expires > now && *name != "main")
        {
            let Some(&(_, version)) = pin.tables.values().find(|(id, _)| *id == table.id()) else {
                continue;
            };
            let tag = Tag { name: name.clone(), version, apart: None };
            match mirror.history.iter().find(|snapshot| snapshot.id == version) {
                Some(snapshot) if snapshot.list_key.is_some() => tags.push(tag),
                None if version < mirror.version => others.push((tag, pin.id)),
                _ => {}
            }
        }
        let versions = BTreeSet::from_iter(others.iter().map(|(tag, _)| tag.version));
        let apart = versions.into_iter().rev().take(MOST_VERSIONS).map(async |version| {
            let (_, pin) = others.iter().find(|(tag, _)| tag.version == version)?;
            self.apart(served, version, *pin).await
        });
        let apart = Vec::from_iter(join_all(Vec::from_iter(apart)).await.into_iter().flatten());
        tags.extend(others.into_iter().filter_map(|(tag, _)| {
            let apart = apart.iter().find(|apart| apart.0.id == tag.version)?;
            Some(Tag { apart: Some(apart.clone()), ..tag })
        }));
        tags
    }

    async fn apart(&self, served: &Served, version: Version, pin: u64) -> Option<Apart> {
        let (table, format) = (served.view.table(), served.mirror.format);
        let key = (table.id(), format, served.mirror.day, version);
        let known = self.tagged.0.lock().get(&key).cloned();
        let apart = match known {
            Some(apart) => apart,
            None => {
                let view = table.lake().logs().view_pinned(table.id(), version, pin).await.ok()?;
                let fixed = self.fixed(TableView::new(table.clone(), view), format).await.ok()?;
                let snapshot = fixed.mirror.history.last()?.clone();
                let apart = Arc::new((snapshot, Schema::of(fixed.view.definition()).ok()?));
                self.tagged.0.lock().get_or_insert(key, || apart).clone()
            }
        };
        // Engines would read it by the partitions and the name mapping that the table has now.
        let (snapshot, definition) = (&apart.0, served.view.definition());
        let is_mapped =
            snapshot.oldest_import.is_none_or(|it| it >= definition.reads_from_revision);
        (is_mapped && snapshot.revision >= definition.reverted_at).then_some(apart)
    }
}
