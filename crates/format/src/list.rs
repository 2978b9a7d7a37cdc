//! The files of a change, which may be a million.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use bytes::Bytes;
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{DeserializeOwned, Error as _, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, Framed};

/// A longer list is stored in chunks of this many.
const CHUNK: usize = 2048;

/// A list that, if long, is encoded only once.
///
/// Every commit to a table waits while its committer encodes a segment. So a long list stays in
/// the chunks that its writer packed, and the committer only copies those.
#[derive(Clone, Debug)]
pub struct List<T> {
    items: Vec<T>,
    packed: OnceLock<Packed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Packed {
    chunks: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Chunk<T>(Vec<T>);

impl<T: Serialize + DeserializeOwned> Framed for Chunk<T> {
    const KIND: u8 = b'A';
}

impl<T> List<T> {
    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Whether it is stored in chunks.
    pub fn is_long(&self) -> bool {
        self.items.len() > CHUNK
    }
}

impl<T: Clone + Serialize + DeserializeOwned> List<T> {
    /// The length of its chunks, which this packs if nothing has. A short list has none.
    pub fn packed_bytes(&self) -> usize {
        self.packed().iter().flat_map(|packed| &packed.chunks).map(Bytes::len).sum()
    }

    fn packed(&self) -> Option<&Packed> {
        let pack = |items: &[T]| codec::encode(&Chunk(items.to_vec()));
        let pack_all = || Packed { chunks: self.items.chunks(CHUNK).map(pack).collect() };
        self.is_long().then(|| self.packed.get_or_init(pack_all))
    }
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items, packed: OnceLock::new() }
    }
}

impl<T> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Vec::from_iter(items).into()
    }
}

impl<T> IntoIterator for List<T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a List<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.iter()
    }
}

impl<T> Deref for List<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.items
    }
}

impl<T> DerefMut for List<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        self.packed.take();
        &mut self.items
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Serialize for List<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.packed() {
            Some(packed) => {
                packed.chunks.iter().for_each(|chunk| codec::note_nested(chunk));
                packed.serialize(serializer)
            }
            None => self.items.serialize(serializer),
        }
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EitherForm(PhantomData))
    }
}

struct EitherForm<T>(PhantomData<T>);

impl<'de, T: Serialize + DeserializeOwned> Visitor<'de> for EitherForm<T> {
    type Value = List<T>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a list, or its chunks")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<List<T>, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(items)).map(List::from)
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<List<T>, A::Error> {
        let (packed, mut items) =
            (Packed::deserialize(MapAccessDeserializer::new(fields))?, vec![]);
        for chunk in &packed.chunks {
            let Chunk(more) = codec::decode(chunk).map_err(A::Error::custom)?;
            items.extend(more);
        }
        Ok(List { items, packed: packed.into() })
    }
}
