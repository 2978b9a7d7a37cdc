//! Parts the rows of an `apply` into the few steps that have the effect of all of them in order.
//!
//! A key's last row is enough if it is whole. Otherwise it keeps values from the rows before it,
//! back to the key's last delete.

use std::collections::{BTreeSet, HashMap};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Fields};
use ledgerline_data::Shape;
use ledgerline_format::{Field, IdSet, Type};

use super::omissions::{Missing, Omissions, members_of};

/// The numbers of each step's rows, given each row's key and whether it is a delete.
/// No step has a key twice, and the last has every key.
pub fn plan(
    shape: &Shape,
    batches: &[RecordBatch],
    rows: &[(u128, bool)],
    missing: Missing,
) -> Vec<IdSet> {
    let mut upserts = IdSet::new();
    upserts.extend((0..).zip(rows).filter(|(_, (_, gone))| !gone).map(|(at, _)| at));
    let Givers { by_path, nulled, .. } = Givers::of(shape, batches);
    let structs = Vec::from_iter(nulled.into_iter().map(|(path, it)| (&by_path[&path] - &it, it)));
    let mut givers = Vec::from_iter(by_path.into_values());
    givers.retain(|givers| !givers.is_superset(&upserts));

    let mut sorted = Vec::from_iter(rows.iter().map(|(key, _)| *key).zip(0u64..));
    sorted.sort_unstable();
    let (mut steps, mut needed) = (vec![IdSet::new()], Vec::new());
    for of_key in sorted.chunk_by(|one, other| one.0 == other.0) {
        let mut newest_first = of_key.iter().rev().map(|(_, at)| *at);
        needed.extend(newest_first.clone().next());
        if missing == Missing::Keep && of_key.len() > 1 {
            let live = newest_first.clone().take_while(|at| upserts.contains(*at));
            needed.extend(givers.iter().filter_map(|it| live.clone().find(|at| it.contains(*at))));
            if needed.iter().any(|at| *at != needed[0]) {
                // A new key's first row has the required values, which each step must have.
                needed.extend(live.clone().last());
                add_makers(&structs, &Vec::from_iter(live), &mut needed);
            }
            needed.extend(newest_first.find(|at| !upserts.contains(*at)));
            needed.sort_unstable();
            needed.dedup();
        }
        steps.resize_with(steps.len().max(needed.len()), IdSet::new);
        for (step, at) in steps.iter_mut().zip(needed.drain(..).rev()) {
            step.insert(at);
        }
    }
    steps.reverse();
    steps
}

/// Adds the rows that made the structs which the needed rows give, since those have the required
/// fields. `structs` has the rows that give each and those that make it null. `live` is newest first.
fn add_makers(structs: &[(IdSet, IdSet)], live: &[u64], needed: &mut Vec<u64>) {
    let mut unseen = BTreeSet::from_iter(needed.drain(..));
    while let Some(row) = unseen.pop_last() {
        needed.push(row);
        let earlier = &live[live.partition_point(|at| *at >= row)..];
        for (given, nulled) in structs.iter().filter(|(given, _)| given.contains(row)) {
            let since_null = earlier.iter().take_while(|at| !nulled.contains(**at));
            unseen.extend(since_null.filter(|at| given.contains(**at)).last());
        }
    }
}

/// The rows that give each field. It goes by names, since the table may have newer columns.
#[derive(Default)]
struct Givers {
    by_path: HashMap<String, IdSet>,
    /// The rows that leave out a field though their batch has it.
    noted: HashMap<String, IdSet>,
    /// For each struct that has a required field, the rows that make it null.
    nulled: HashMap<String, IdSet>,
    /// The number of the present batch's first row.
    first: u64,
}

impl Givers {
    fn of(shape: &Shape, batches: &[RecordBatch]) -> Self {
        let mut givers = Self::default();
        for mut batch in batches.iter().cloned() {
            let notes = Omissions::take_notes(shape, &mut batch);
            for (at, note) in (givers.first..).zip(notes.iter().flatten()) {
                for path in note.unwrap_or_default().split_terminator("\0\0") {
                    givers.noted.entry(format!("{path}\0")).or_default().insert(at);
                }
            }
            let (mut rows, end) = (IdSet::new(), givers.first + batch.num_rows() as u64);
            rows.insert_range(givers.first..end);
            let known = &shape.definition().fields;
            givers.add(known, batch.schema_ref().fields(), batch.columns(), "", &rows);
            givers.first = end;
        }
        givers
    }

    fn add(
        &mut self,
        known: &[Field],
        given: &Fields,
        columns: &[ArrayRef],
        prefix: &str,
        rows: &IdSet,
    ) {
        for (field, column) in given.iter().zip(columns) {
            let path = format!("{prefix}{}\0", field.name());
            let rows = self.noted.get(&path).map_or_else(|| rows.clone(), |noted| rows - noted);
            let found = known.iter().find(|it| it.name == *field.name());
            let known = found.map_or(&[][..], members);
            if let Some(column) = as_struct(column) {
                self.add(known, column.fields(), column.columns(), &path, &rows);
            }
            if found.is_none() || !known.is_empty() {
                let nulls = column.logical_nulls();
                let is_null =
                    |at: &u64| nulls.iter().any(|it| it.is_null((at - self.first) as usize));
                let nulled = rows.iter().filter(is_null).collect();
                self.add_all(known, &path, &nulled);
                // A field with no name stands for those that the struct has gained since.
                *self.by_path.entry(format!("{path}\0")).or_default() |= nulled;
            }
            *self.by_path.entry(path).or_default() |= rows;
        }
    }

    /// A null struct gives all of its fields.
    fn add_all(&mut self, fields: &[Field], prefix: &str, rows: &IdSet) {
        if fields.iter().any(|field| !field.nullable) {
            *self.nulled.entry(prefix.to_owned()).or_default() |= rows;
        }
        for field in fields {
            let path = format!("{prefix}{}\0", field.name);
            self.add_all(members(field), &path, rows);
            *self.by_path.entry(path).or_default() |= rows;
        }
    }
}

/// The structs of a column, in whatever encoding it has them.
fn as_struct(column: &ArrayRef) -> Option<StructArray> {
    members_of(column.data_type())?;
    let values = match column.data_type() {
        DataType::Dictionary(_, values) => values,
        DataType::RunEndEncoded(_, values) => values.data_type(),
        _ => return column.as_struct_opt().cloned(),
    };
    as_struct(&cast(column, values).ok()?)
}

fn members(field: &Field) -> &[Field] {
    if let Type::Struct(members) = &field.kind { members } else { &[] }
}
