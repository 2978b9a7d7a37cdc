//! The list within a [`Bounds`](crate::Bounds), which a manifest need not build until it is looked at.
//!
//! A file's bounds take a kilobyte and several allocations, which is most of the cost of planning it.
//! A plan prunes by the manifest's own columns, and most scans never look at the bounds again.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ColumnBounds;

/// A list of columns' bounds.
#[derive(Clone)]
pub struct BoundsList(Held);

#[derive(Clone)]
enum Held {
    Own(Vec<ColumnBounds>),
    Row(Arc<DeferredBounds>, usize),
}

/// The bounds of several files. Any one of them keeps all in memory.
pub struct DeferredBounds {
    build: Box<dyn Fn(usize) -> Vec<ColumnBounds> + Send + Sync>,
    rows: usize,
    built: OnceLock<Box<[OnceLock<Vec<ColumnBounds>>]>>,
}

impl DeferredBounds {
    /// Of so many files. `build` is called at most once for each.
    pub fn new(
        rows: usize,
        build: impl Fn(usize) -> Vec<ColumnBounds> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { build: Box::new(build), rows, built: OnceLock::new() })
    }

    /// Those of one file. Nothing is known of a file past the last.
    pub fn row(self: &Arc<Self>, row: usize) -> BoundsList {
        if row < self.rows { BoundsList(Held::Row(self.clone(), row)) } else { Vec::new().into() }
    }

    fn get(&self, row: usize) -> &Vec<ColumnBounds> {
        let built = self.built.get_or_init(|| vec![OnceLock::new(); self.rows].into());
        built[row].get_or_init(|| (self.build)(row))
    }
}

impl fmt::Debug for DeferredBounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the bounds of {} files", self.rows)
    }
}

impl Deref for BoundsList {
    type Target = Vec<ColumnBounds>;

    fn deref(&self) -> &Self::Target {
        match &self.0 {
            Held::Own(list) => list,
            Held::Row(all, row) => all.get(*row),
        }
    }
}

impl DerefMut for BoundsList {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self.0 {
            Held::Own(ref mut list) => list,
            Held::Row(..) => {
                *self = self.to_vec().into();
                self
            }
        }
    }
}

impl Default for BoundsList {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<ColumnBounds>> for BoundsList {
    fn from(list: Vec<ColumnBounds>) -> Self {
        Self(Held::Own(list))
    }
}

impl FromIterator<ColumnBounds> for BoundsList {
    fn from_iter<I: IntoIterator<Item = ColumnBounds>>(columns: I) -> Self {
        Vec::from_iter(columns).into()
    }
}

impl<'a> IntoIterator for &'a BoundsList {
    type Item = &'a ColumnBounds;
    type IntoIter = std::slice::Iter<'a, ColumnBounds>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a> IntoIterator for &'a mut BoundsList {
    type Item = &'a mut ColumnBounds;
    type IntoIter = std::slice::IterMut<'a, ColumnBounds>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

impl PartialEq for BoundsList {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl fmt::Debug for BoundsList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for BoundsList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BoundsList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}
