//! Damage that a checksum does not catch: what a faulty or hostile writer could store.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_format::Segment;
use proptest::prelude::*;
use proptest::sample::Index;
use rmpv::Value;

const MAGIC: &[u8] = b"LDGL";
const HEADER_BYTES: usize = 11;

/// One edit of an object's body.
#[derive(Clone, Debug)]
pub enum Mutation {
    /// Overwrites a byte, with no regard for the encoding.
    Byte(Index, u8),
    /// Changes one value and keeps its type, so that the result usually decodes.
    Value([Index; 3], u64),
}

pub fn mutations() -> impl Strategy<Value = Vec<Mutation>> {
    let edges = [0, 1, 2, 255, 1 << 16, (1 << 31) - 1, (1 << 32) - 1, 1 << 39, 1 << 63, u64::MAX];
    let number = prop_oneof![
        3 => proptest::sample::select(edges.to_vec()),
        1 => Just(i64::MAX as u64),
        2 => 0..20u64,
        1 => any::<u64>(),
    ];
    let mutation = prop_oneof![
        1 => any::<(Index, u8)>().prop_map(|(at, byte)| Mutation::Byte(at, byte)),
        6 => (any::<[Index; 3]>(), number).prop_map(|(at, number)| Mutation::Value(at, number)),
    ];
    proptest::collection::vec(mutation, 1..4)
}

/// Where each frame of an object starts. The pieces of a manifest hold several.
pub fn frames(object: &[u8]) -> Vec<usize> {
    let object = carried_frame(object).unwrap_or(object);
    (0..object.len()).filter(|at| object[*at..].starts_with(MAGIC)).collect()
}

/// The kind of an object's first frame.
pub fn kind(object: &[u8]) -> Option<u8> {
    carried_frame(object).unwrap_or(object).strip_prefix(MAGIC)?.get(5).copied()
}

/// The frame of a segment that carries files.
fn carried_frame(object: &[u8]) -> Option<&[u8]> {
    object.get(HEADER_BYTES + size_of::<u32>()..Segment::frame_end(object)?)
}

/// The object with one of its frames mutated.
pub fn mutate(object: &[u8], frame: Index, mutations: &[Mutation]) -> Bytes {
    let frame = frame.index(frames(object).len());
    edit(object, frame, |body| mutations.iter().for_each(|mutation| apply(body, mutation)))
}

/// Edits a frame's body, and makes its checksum right again.
fn edit(object: &[u8], frame: usize, edit: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let Some(inner) = carried_frame(object) else { return edit_plain(object, frame, edit) };
    let files = &object[Segment::frame_end(object).unwrap()..];
    let inner = edit_plain(inner, frame, edit);
    [&object[..HEADER_BYTES], &(inner.len() as u32).to_le_bytes(), &inner, files].concat().into()
}

fn edit_plain(object: &[u8], frame: usize, edit: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let starts = frames(object);
    let (start, end) = (starts[frame], starts.get(frame + 1).copied().unwrap_or(object.len()));
    let (header, body) = object[start..end].split_at(HEADER_BYTES);
    let is_packed = header[HEADER_BYTES - 1] == 1;
    let mut body = if is_packed { zstd::decode_all(body).unwrap() } else { body.to_vec() };
    edit(&mut body);
    let checked = [&header[8..10], &[0], &body].concat();
    let checksum = crc32c::crc32c(&checked).to_le_bytes();
    [&object[..start], MAGIC, &checksum, &checked, &object[end..]].concat().into()
}

/// The fields of an object's first frame that hold numbers.
pub fn numeric_fields(object: &[u8]) -> BTreeSet<String> {
    let mut fields = BTreeSet::new();
    edit(object, 0, |body| {
        if let Ok(mut value) = rmpv::decode::read_value(&mut body.as_slice()) {
            visit("", &mut value, &mut |name, value| {
                fields.extend(value.is_number().then(|| name.to_owned()));
            });
        }
    });
    fields
}

fn apply(body: &mut Vec<u8>, mutation: &Mutation) {
    match mutation {
        Mutation::Byte(at, byte) => *at.get_mut(body) = *byte,
        Mutation::Value([field, which, at], number) => {
            let Ok(mut value) = rmpv::decode::read_value(&mut body.as_slice()) else { return };
            // By name first, or the many bounds of files would crowd out the rarer fields.
            let mut counts = BTreeMap::<_, usize>::new();
            visit("", &mut value, &mut |name, _| *counts.entry(name.to_owned()).or_default() += 1);
            let (field, count) = counts.iter().nth(field.index(counts.len())).unwrap();
            let (chosen, mut seen) = (which.index(*count), 0);
            visit("", &mut value, &mut |name, value| {
                if name == field && seen == chosen {
                    change(value, *at, *number);
                }
                seen += usize::from(name == field);
            });
            body.clear();
            rmpv::encode::write_value(body, &value).unwrap();
        }
    }
}

fn visit(name: &str, value: &mut Value, each: &mut impl FnMut(&str, &mut Value)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| visit(name, item, each)),
        Value::Map(fields) => {
            fields
                .iter_mut()
                .for_each(|(key, field)| visit(key.as_str().unwrap_or(name), field, each));
        }
        _ => {}
    }
    each(name, value);
}

fn change(value: &mut Value, at: Index, number: u64) {
    let is_odd = at.index(2) == 1;
    match value {
        Value::Integer(_) if at.index(4) == 0 => *value = number.cast_signed().into(),
        Value::Integer(_) | Value::Nil => *value = number.into(),
        Value::Boolean(flag) => *flag = !*flag,
        Value::String(_) => *value = (*at.get(&["", "id", "../x", "append", "int8"])).into(),
        Value::Binary(bytes) if !bytes.is_empty() => *at.get_mut(bytes) = number as u8,
        Value::Array(items) if items.is_empty() => items.push(number.into()),
        Value::Array(items) if is_odd => items.push(at.get(items).clone()),
        Value::Array(items) => drop(items.remove(at.index(items.len()))),
        Value::Map(fields) if is_odd && !fields.is_empty() => {
            fields.remove(number as usize % fields.len());
        }
        _ => *value = Value::Nil,
    }
}

/// The object with every number of one field set to `number`.
pub fn set_all(object: &[u8], field: &str, number: u64) -> Bytes {
    edit(object, 0, |body| {
        let mut value = rmpv::decode::read_value(&mut body.as_slice()).unwrap();
        visit("", &mut value, &mut |name, value| {
            if name == field && value.is_number() {
                *value = number.into();
            }
        });
        body.clear();
        rmpv::encode::write_value(body, &value).unwrap();
    })
}
