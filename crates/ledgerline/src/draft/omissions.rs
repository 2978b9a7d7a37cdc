//! Which fields the rows of an upsert leave out. Their files hold null there, and cannot say.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Fields};
use ledgerline_data::{Shape, key_hashes};
use ledgerline_format::{ColumnId, Field, LeftOut, Type};
use serde::{Deserialize, Serialize};

use crate::{Definition, Error, Result, invalid};

/// A column of text beside the table's, for a batch whose rows leave out different fields. It lists
/// those that each row leaves out though the batch has them. Two zero bytes part the fields, and
/// one the names in a field's path.
pub const NOTES_COLUMN: &str = "_ledgerline_left_out";

/// What becomes of a column, or a field of a struct, that an upsert leaves out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Missing {
    /// It keeps the value of the row that is replaced. In the row of a new key it is null.
    #[default]
    Keep,
    /// It becomes null.
    Null,
}

impl FromStr for Missing {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "keep" => Ok(Self::Keep),
            "null" => Ok(Self::Null),
            _ => Err(invalid(format!(r#"missing must be "keep" or "null", not {text:?}"#))),
        }
    }
}

/// What each row leaves out. Rows that leave out the same fields are of one *kind*.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Omissions {
    /// Each with the definition that its rows went by.
    kinds: Vec<(Arc<Definition>, LeftOut)>,
    #[serde(skip)]
    places: BTreeMap<(u32, LeftOut), usize>,
    /// The kind of each key's row, unless it is the first kind.
    kind_of: HashMap<u128, usize>,
    /// Whether some row leaves out a required field, so that its file cannot be committed.
    pub lacks_required: bool,
}

impl Omissions {
    /// Takes the [`NOTES_COLUMN`] out of a user's rows.
    pub fn take_notes(shape: &Shape, given: &mut RecordBatch) -> Option<StringArray> {
        let (place, _) = given.schema_ref().column_with_name(NOTES_COLUMN)?;
        shape.column(NOTES_COLUMN).err()?;
        let notes = given.column(place).as_string_opt()?.clone();
        given.remove_column(place);
        Some(notes)
    }

    /// The kind of each of a user's rows.
    pub fn classify(
        &mut self,
        shape: &Shape,
        given: &RecordBatch,
        notes: Option<&StringArray>,
    ) -> Vec<usize> {
        let mut kind = |note: &str| {
            let (definition, mut fields) = (shape.definition(), BTreeSet::new());
            let noted = BTreeSet::from_iter(note.split_terminator("\0\0"));
            find_absent(&definition.fields, given.schema_ref().fields(), "", &noted, &mut fields);
            self.place_of(definition, LeftOut { fields, from: definition.next_column })
        };
        let mut known = HashMap::new();
        match notes {
            _ if given.num_rows() == 0 => Vec::new(),
            None => vec![kind(""); given.num_rows()],
            Some(notes) => (notes.iter().map(Option::unwrap_or_default))
                .map(|note| *known.entry(note).or_insert_with(|| kind(note)))
                .collect(),
        }
    }

    fn place_of(&mut self, definition: &Arc<Definition>, left_out: LeftOut) -> usize {
        *self.places.entry((definition.revision, left_out.clone())).or_insert_with(|| {
            self.lacks_required |= left_out.among(definition).iter().any(|field| !field.nullable);
            self.kinds.push((definition.clone(), left_out));
            self.kinds.len() - 1
        })
    }

    /// Remembers the kinds of some rows, which are now in the table's shape.
    pub fn remember(&mut self, shape: &Shape, rows: &RecordBatch, kinds: Vec<usize>) -> Result<()> {
        if kinds.iter().any(|kind| *kind > 0) {
            let rows = key_hashes(shape, rows)?.into_iter().zip(kinds);
            self.kind_of.extend(rows.filter(|(_, kind)| *kind > 0));
        }
        Ok(())
    }

    pub fn kind_of(&self, key: u128) -> usize {
        self.kind_of.get(&key).copied().unwrap_or_default()
    }

    /// The newest definition that any row went by.
    pub fn newest_definition(&self) -> Option<&Arc<Definition>> {
        self.kinds.iter().map(|(definition, _)| definition).max_by_key(|it| it.revision)
    }

    /// What any row leaves out. None if there is no row.
    pub fn left_out(&self) -> Option<LeftOut> {
        self.kinds.iter().map(|(_, left_out)| left_out.clone()).reduce(LeftOut::union)
    }

    /// The same rows, as if they had been given to a definition that has all their names.
    pub fn by_names_of(&self, other: &Arc<Definition>) -> Self {
        let kind = |fields| (other.clone(), LeftOut { fields, from: other.next_column });
        let kinds = self.kept_in(other).into_iter().map(kind).collect();
        Self { kinds, places: BTreeMap::new(), kind_of: self.kind_of.clone(), ..*self }
    }

    /// For each kind, the outermost fields that it leaves out of this definition, or a later one.
    pub fn kept_in(&self, now: &Definition) -> Vec<BTreeSet<ColumnId>> {
        let kept = |(then, left_out): &(Arc<Definition>, LeftOut)| {
            let mut kept = BTreeSet::new();
            find_kept(&now.fields, &then.fields, left_out, &mut kept);
            kept
        };
        self.kinds.iter().map(kept).collect()
    }
}

fn find_absent(
    fields: &[Field],
    given: &Fields,
    prefix: &str,
    noted: &BTreeSet<&str>,
    absent: &mut BTreeSet<ColumnId>,
) {
    for field in fields {
        let path = || format!("{prefix}{}", field.name);
        let found =
            given.find(&field.name).filter(|_| noted.is_empty() || !noted.contains(&*path()));
        match (found.map(|(_, it)| members_of(it.data_type())), &field.kind) {
            (None, _) => drop(absent.insert(field.id)),
            (Some(Some(given)), Type::Struct(members)) => {
                find_absent(members, given, &(path() + "\0"), noted, absent);
            }
            _ => {}
        }
    }
}

pub(super) fn members_of(kind: &DataType) -> Option<&Fields> {
    match kind {
        DataType::Struct(members) => Some(members),
        DataType::Dictionary(_, values) => members_of(values),
        DataType::RunEndEncoded(_, values) => members_of(values.data_type()),
        _ => None,
    }
}

/// A name that was given stands for the field that has it now, or else for the one that had it.
fn find_kept(now: &[Field], then: &[Field], left_out: &LeftOut, kept: &mut BTreeSet<ColumnId>) {
    for field in now {
        let stands_for_it = |given: &&Field| {
            given.name == field.name
                || given.id == field.id && now.iter().all(|other| other.name != given.name)
        };
        let given = then.iter().filter(stands_for_it).find(|it| !left_out.fields.contains(&it.id));
        match (given.map(|given| &given.kind), &field.kind) {
            (None, _) => drop(kept.insert(field.id)),
            (Some(Type::Struct(then)), Type::Struct(now)) => find_kept(now, then, left_out, kept),
            _ => {}
        }
    }
}

/// The same shape, in which any field that can be left out may be null.
pub fn loosened(shape: &Shape) -> Shape {
    fn loosen(fields: &mut [Field], key: &[ColumnId]) {
        for field in fields.iter_mut().filter(|field| !key.contains(&field.id)) {
            field.nullable = true;
            if let Type::Struct(members) = &mut field.kind {
                loosen(members, key);
            }
        }
    }
    let mut loose = Definition::clone(shape.definition());
    loosen(&mut loose.fields, &loose.key);
    Shape::new(Arc::new(loose))
}
