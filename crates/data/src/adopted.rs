//! Files that another table format wrote, and that a table has taken in place.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Decimal128Array, Float64Array, Int64Array, NullArray, StringArray,
};
use arrow::datatypes::{DataType, Field as ArrowField, Fields, SchemaRef};
use arrow::error::ArrowError;
use itertools::Itertools;
use ledgerline_format::adoption::{Adopted, Adoption};
use ledgerline_format::{
    Bounds, ColumnBounds, ColumnId, DataFile, Definition, Field, Location, Result, Seal, Type,
    Value,
};

use crate::conform::{Conform, Origin, cast};
use crate::evolve::all_fields;
use crate::footer::Footer;
use crate::foreign::{are_alike, leaves, values_of};
use crate::int96::rounded_leaves;
use crate::types::{Form, always_fits, is_nested, stored_id};
use crate::value::{Cell, for_each, value_at};
use crate::{Shape, Source, arrow_type, calendar, invalid, seal, stats};

/// Whether a file's field is this one of the table's.
pub(crate) fn is_field(adoption: &Adoption, candidate: &ArrowField, field: &Field) -> bool {
    let Some(stored) = adoption.field(field.id) else { return false };
    let is_its_name = |name: &String| {
        name == candidate.name()
            || adoption.ignores_case && name.eq_ignore_ascii_case(candidate.name())
    };
    match stored.id.and_then(|id| Some((id, stored_id(candidate)?))) {
        Some((wanted, found)) => wanted == found,
        None => stored.names.iter().any(is_its_name),
    }
}

/// A column in which every row has one value, as bounds hold it. It casts to `kind` with no loss.
pub(crate) fn repeat(
    value: Option<&Value>,
    kind: &Type,
    rows: usize,
) -> Result<ArrayRef, ArrowError> {
    Ok(match (value.map(Cell::from), kind) {
        (None, _) => Arc::new(NullArray::new(rows)),
        (Some(Cell::Bytes(bytes)), _) if bytes.len().saturating_mul(rows) > i32::MAX as usize => {
            return Err(ArrowError::InvalidArgumentError("a partition's value is too long".into()));
        }
        (Some(Cell::Bytes(bytes)), _) => {
            Arc::new(BinaryArray::from_iter_values(repeat_n(bytes, rows)))
        }
        (Some(Cell::Float(float)), _) => Arc::new(Float64Array::from_value(float, rows)),
        (Some(Cell::Whole(whole)), Type::Decimal { .. }) => {
            Arc::new(Decimal128Array::from_value(whole, rows).with_data_type(arrow_type(kind)))
        }
        (Some(Cell::Whole(whole)), Type::Uint64) => {
            Arc::new(Decimal128Array::from_value(whole, rows).with_precision_and_scale(38, 0)?)
        }
        (Some(Cell::Whole(whole)), _) => {
            let counts: ArrayRef = Arc::new(Int64Array::from_value(whole as i64, rows));
            let is_short = matches!(arrow_type(kind), DataType::Date32 | DataType::Time32(_));
            if is_short { cast(&counts, &DataType::Int32)? } else { counts }
        }
    })
}

/// The value of this type that a text spells, as bounds hold it. A time with no zone is in UTC.
pub fn parse_value(text: &str, kind: &Type) -> Option<Value> {
    let to = match arrow_type(kind) {
        DataType::Timestamp(unit, _) => DataType::Timestamp(unit, None),
        to => to,
    };
    let text: ArrayRef = Arc::new(StringArray::from(vec![text]));
    value_at(&cast(&text, &to).ok()?, 0)
}

/// The bounds of a column that has one value, or only nulls.
pub fn exactly(column: ColumnId, value: Option<Value>) -> ColumnBounds {
    let (nulls, values) = (value.is_none(), value.is_some());
    let end = value.filter(|it| !matches!(it, Value::Float(float) if float.is_nan()));
    ColumnBounds { column, min: end.clone(), max: end, nulls, values, null_count: 0 }
}

/// What the timestamps in a file's field mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Times {
    /// They have no zone.
    Local,
    /// They have one.
    Instants,
    /// They have 96 bits, and may be either.
    Unsaid,
}

/// What the end of a file says. A column is read only for a question that the end leaves open.
#[derive(Debug)]
pub struct Outline {
    footer: Arc<Footer>,
    location: Location,
    bytes: u64,
    seal: Seal,
}

impl Outline {
    /// Seals the file at this URI, which is this long, and reads its footer.
    pub async fn read(source: Source, uri: String, bytes: u64) -> Result<Self> {
        let (seal, end) = seal::seal_end(&source, bytes).await?;
        let (location, guard) = (Location::Imported(uri), seal::Guard::new(&seal, bytes));
        let footer = Footer::ending_in(source, &location, bytes, end, Some(guard)).await?;
        Ok(Self { footer: Arc::new(footer), location, bytes, seal })
    }

    /// Its columns, with what its writer noted.
    pub fn schema(&self) -> &SchemaRef {
        self.footer.metadata.schema()
    }

    /// How many rows it holds.
    pub fn rows(&self) -> u64 {
        self.footer.group_rows().fold(0, u64::saturating_add)
    }

    /// Whether a reader would drop the nanoseconds of its 96-bit times. It may have to read those.
    pub async fn would_be_rounded(&self) -> Result<bool> {
        // Spark's times are whole microseconds.
        let spark = calendar::note(self.footer.metadata.metadata(), calendar::SPARK_VERSION);
        Ok(spark.is_none() && self.footer.would_be_rounded().await?)
    }

    /// Why its calendar rules it out, if it does. It may have to read its dates and times.
    pub async fn calendar_objection(&self) -> Result<Option<String>> {
        self.footer.calendar_objection().await
    }

    /// Each of an adopted table's fields of timestamps that it has, at any depth.
    pub fn times(&self, table: &Definition) -> Vec<(ColumnId, Times)> {
        let Some(adoption) = &table.adoption else { return Vec::new() };
        let (given, nothing) = (self.footer.fields(), Adopted::default());
        let (leaves, int96) = (leaves(given), rounded_leaves(&self.footer.metadata));
        let of = |(field, stored): Pair<'_>| {
            let stored = stored?;
            let times = match values_of(stored.data_type()) {
                _ if int96.iter().any(|at| std::ptr::eq(leaves[*at], stored)) => Times::Unsaid,
                DataType::Timestamp(_, None) => Times::Local,
                DataType::Timestamp(_, Some(_)) => Times::Instants,
                _ => return None,
            };
            Some((field.id, times))
        };
        pairs(Origin::Adopted(adoption, &nothing), given, table)
            .into_iter()
            .filter_map(of)
            .collect()
    }

    /// Whether it has this column of an adopted table, with a field id.
    pub fn has_by_id(&self, table: &Definition, field: &Field) -> bool {
        self.root(table, field).is_some_and(|at| stored_id(&self.footer.fields()[at]).is_some())
    }

    /// Reads a column of an adopted table, and says whether every row has this value. None is null.
    pub async fn holds_only(
        &self,
        table: &Definition,
        field: &Field,
        value: Option<Value>,
    ) -> Result<bool> {
        let Some(root) = self.root(table, field) else { return Ok(value.is_none()) };
        let (field, conform) = (field.clone(), Conform { origin: Origin::File, form: Form::Plain });
        let test = move |stored: &ArrayRef| {
            let Ok(values) = conform.array(stored, &field) else { return false };
            let (wanted, mut same) = (value.as_ref().map(Cell::from), 0);
            let is_nan = |cell: Cell<'_>| matches!(cell, Cell::Float(it) if it.is_nan());
            for_each(&values, |_, it| {
                same +=
                    usize::from(wanted.is_some_and(|own| it == own || is_nan(it) && is_nan(own)));
            });
            values.len() == if wanted.is_some() { same } else { values.null_count() }
        };
        self.footer.all_pass(root, test).await
    }

    fn root(&self, table: &Definition, field: &Field) -> Option<usize> {
        let nothing = Adopted::default();
        Origin::Adopted(table.adoption.as_ref()?, &nothing).find(self.footer.fields(), 0, field)
    }

    /// None if it lacks this column of an adopted table. Otherwise what each row group holds, if it says.
    pub fn column(&self, table: &Definition, field: &Field) -> Option<Vec<ColumnBounds>> {
        let nothing = Adopted::default();
        let origin = Origin::Adopted(table.adoption.as_ref()?, &nothing);
        origin.find(self.footer.fields(), 0, field)?;
        Some(self.footer.bounds(origin, field).unwrap_or_default())
    }

    /// Whether an `earlier` adoption finds each of a table's fields where the table's own does.
    pub fn reads_alike(&self, table: &Definition, earlier: &Adoption) -> bool {
        let nothing = Adopted::default();
        let by = |adoption| pairs(Origin::Adopted(adoption, &nothing), self.footer.fields(), table);
        table
            .adoption
            .as_deref()
            .is_some_and(|own| own.fields == earlier.fields || by(own) == by(earlier))
    }

    /// Describes it as a file of an adopted table, if it fits. It gets no values of partition fields.
    pub fn describe(&self, shape: &Shape, adopted: Adopted) -> Result<DataFile> {
        let definition = shape.definition();
        let adoption = definition.adoption.as_ref().ok_or_else(|| invalid("it has no source"))?;
        let origin = Origin::Adopted(adoption, &adopted);
        check_fit(origin, self.footer.fields(), definition)?;
        let groups = |field: &Field| match adopted.constant(field.id) {
            Some(value) => Some(vec![exactly(field.id, value.clone())]),
            None => self.footer.bounds(origin, field),
        };
        for field in definition.fields.iter().filter(|it| definition.key.contains(&it.id)) {
            self.check_key(origin, field, groups(field))?;
        }
        let recorded =
            stats::recorded(shape, stats::columns_wanted(definition, stats::COLUMNS_OF_IMPORTS)?);
        Ok(DataFile {
            location: self.location.clone(),
            bytes: self.bytes,
            rows: self.rows(),
            revision: definition.revision,
            bounds: Bounds(
                recorded.filter_map(|it| stats::summarise(shape, it, groups(it)?)).collect(),
            ),
            stored_ids: None,
            amends: false,
            seal: Some(Seal { adopted: Some(Arc::new(adopted)), ..self.seal.clone() }),
            within: None,
        })
    }

    /// Fails if the statistics leave room for a null in a column of the key.
    fn check_key(
        &self,
        origin: Origin<'_>,
        field: &Field,
        groups: Option<Vec<ColumnBounds>>,
    ) -> Result<()> {
        let stored =
            origin.find(self.footer.fields(), 0, field).map(|at| &self.footer.fields()[at]);
        if stored.is_none_or(|it| it.is_nullable())
            && groups.is_none_or(|groups| groups.iter().any(|it| it.nulls))
        {
            return Err(invalid(format!("it may hold nulls in the key's column {:?}", field.name)));
        }
        Ok(())
    }
}

/// Fails if a table could not read a file with these columns, or would find none of its own there.
fn check_fit(origin: Origin<'_>, given: &Fields, table: &Definition) -> Result<()> {
    let pairs = pairs(origin, given, table);
    let is_found = |(field, given): &Pair| given.is_some() || origin.constant(field).is_some();
    let goes_by_ids = table.adoption.iter().flat_map(|it| &it.fields).any(|it| it.id.is_some());
    let is_lost = match goes_by_ids {
        true => pairs.iter().all(|(_, given)| given.is_none()),
        false => !pairs.iter().any(is_found),
    };
    if is_lost && given.iter().all(|field| stored_id(field).is_none()) {
        return Err(invalid("it has no field ids, and none of the table's names"));
    }
    if let Some(adoption) = &table.adoption {
        if adoption.ignores_case && crate::portable::has_names_alike(given) {
            return Err(invalid("it has two fields whose names differ only in case"));
        }
        let read = table.fields.iter().filter(|it| origin.constant(it).is_none());
        check_names(adoption, given, read)?;
        for (field, stored) in &pairs {
            if let (Type::Struct(members), Some(DataType::Struct(given))) =
                (&field.kind, stored.map(ArrowField::data_type))
            {
                check_names(adoption, given, members.iter())?;
            }
        }
    }
    pairs.into_iter().try_for_each(|(field, given)| match given.map(ArrowField::data_type) {
        None if let Some(Some(value)) = origin.constant(field) => check_constant(value, field),
        None if field.nullable => Ok(()),
        None => Err(invalid(format!("it has no value in the required column {:?}", field.name))),
        Some(given) if fits(given, &field.kind) => Ok(()),
        Some(given) => {
            let (name, wanted) = (&field.name, arrow_type(&field.kind));
            Err(invalid(format!("its column {name:?} is {given}, and not {wanted}")))
        }
    })
}

/// Fails if names leave it open which of the given fields is one of a table's.
fn check_names<'a>(
    adoption: &Adoption,
    given: &Fields,
    fields: impl Iterator<Item = &'a Field> + Clone,
) -> Result<()> {
    for field in fields.clone() {
        let found = given.iter().filter(|it| is_field(adoption, it, field));
        if let Some((one, other)) = found.map(|it| it.name()).next_tuple() {
            return Err(invalid(format!(
                "both {one:?} and {other:?} in it may be the column {:?}: \
                 replace it with a file that has only the right one",
                field.name
            )));
        }
    }
    if adoption.ignores_case { check_capitals(adoption, given, fields) } else { Ok(()) }
}

/// A source ignores the case of every letter, and a table only that of ASCII's.
fn check_capitals<'a>(
    adoption: &Adoption,
    given: &Fields,
    fields: impl Iterator<Item = &'a Field>,
) -> Result<()> {
    let missing = fields.filter(|field| !given.iter().any(|it| is_field(adoption, it, field)));
    for stored in missing.filter_map(|field| adoption.field(field.id)) {
        let by_name = given.iter().filter(|it| stored.id.and(stored_id(it)).is_none());
        let mut names = by_name.map(|it| it.name()).cartesian_product(&stored.names);
        if let Some((its, own)) = names.find(|(its, own)| are_alike(its, own)) {
            return Err(invalid(format!(
                "it spells {own:?} as {its:?}: have the source rewrite it, as OPTIMIZE does"
            )));
        }
    }
    Ok(())
}

/// The parts of a nested type are judged apart. No row is read, so every possible value must fit.
fn fits(given: &DataType, kind: &Type) -> bool {
    match (given, arrow_type(kind)) {
        (DataType::Null, _) | (DataType::Struct(_), DataType::Struct(_)) => true,
        // Impala does not mark its text as such.
        (DataType::Binary, DataType::Utf8) => true,
        (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) => *from <= to,
        (DataType::Time32(from), DataType::Time32(to)) if *from > to => false,
        _ if is_nested(kind) => !parts(given, kind).is_empty(),
        _ => always_fits(given, kind),
    }
}

fn check_constant(value: &Value, field: &Field) -> Result<()> {
    let one = repeat(Some(value), &field.kind, 1).map_err(invalid)?;
    let read = Conform { origin: Origin::File, form: Form::Plain }.array(&one, field)?;
    let misfit = || invalid(format!("its partition's value is none of {:?}", field.name));
    (value_at(&read, 0).as_ref() == Some(value)).then_some(()).ok_or_else(misfit)
}

/// Whether an engine finds in an adopted file with these columns just what the table finds. It goes by
/// the file's field ids if there are any, and otherwise by names as for an import.
pub(crate) fn engines_agree(table: &Definition, file: &DataFile, given: &Fields) -> bool {
    let (own, mut stored) = (pairs(Origin::of(file, table), given, table), Vec::new());
    list_members(given, &mut stored);
    let is_found = |it: &ArrowField| {
        own.iter().any(|(_, found)| found.is_some_and(|found| std::ptr::eq(found, it)))
    };
    let mut others = stored.into_iter().filter(|it| !is_found(it));
    if file.adopted().is_none_or(|adopted| !adopted.constants.is_empty()) {
        return false;
    } else if given.iter().all(|field| stored_id(field).is_none()) {
        // A later column could have the name of any other field.
        let by_names = Origin::Import(file.revision, &table.former_names);
        return own == pairs(by_names, given, table) && others.next().is_none();
    }
    let in_use = Vec::from_iter(all_fields(&table.fields).into_iter().map(|field| field.id));
    let is_spent = |id: ColumnId| id < table.next_column && !in_use.contains(&id);
    own.iter().all(|(field, found)| found.is_none_or(|it| stored_id(it) == Some(field.id)))
        && others.all(|other| stored_id(other).is_some_and(is_spent))
}

/// Adds these fields, and the members of every struct within them.
fn list_members<'a>(given: &'a Fields, all: &mut Vec<&'a ArrowField>) {
    fn within<'a>(kind: &'a DataType, all: &mut Vec<&'a ArrowField>) {
        match kind {
            DataType::Struct(members) => list_members(members, all),
            kind => stored_parts(kind).into_iter().for_each(|it| within(it.data_type(), all)),
        }
    }
    for field in given {
        all.push(field);
        within(field.data_type(), all);
    }
}

type Pair<'a> = (&'a Field, Option<&'a ArrowField>);

/// Each of a table's fields, as deep as the file has them, with the file's.
fn pairs<'a>(origin: Origin<'_>, given: &'a Fields, table: &'a Definition) -> Vec<Pair<'a>> {
    let members = |given: &'a Fields, parent, fields: &'a [Field]| {
        let find = |field| origin.find(given, parent, field).map(|at| given[at].as_ref());
        Vec::from_iter(fields.iter().map(|field| (field, find(field))))
    };
    let (mut all, mut next) = (members(given, 0, &table.fields), 0);
    while let Some(&(field, given)) = all.get(next) {
        next += 1;
        all.extend(match (given.map(ArrowField::data_type), &field.kind) {
            (Some(DataType::Struct(given)), Type::Struct(fields)) => {
                members(given, field.id, fields)
            }
            (Some(given), kind) => parts(given, kind),
            (None, _) => Vec::new(),
        });
    }
    all
}

/// The element of a list or the key and value of a map, which go by their places.
fn parts<'a>(given: &'a DataType, kind: &'a Type) -> Vec<Pair<'a>> {
    match (&stored_parts(given)[..], kind) {
        ([stored], Type::List(item)) => vec![(item, Some(stored))],
        ([stored], Type::FixedList(item, length)) if matches!(given, DataType::FixedSizeList(_, its) if its == length) =>
        {
            vec![(item, Some(stored))]
        }
        ([stored_key, stored_value], Type::Map { key, value }) => {
            vec![(key, Some(stored_key)), (value, Some(stored_value))]
        }
        _ => Vec::new(),
    }
}

fn stored_parts(given: &DataType) -> Vec<&ArrowField> {
    use DataType::{FixedSizeList, LargeList, List, Map, Struct};
    match given {
        List(item) | LargeList(item) | FixedSizeList(item, _) => vec![item],
        Map(entries, _) if let Struct(pair) = entries.data_type() => {
            pair.iter().map(Arc::as_ref).collect()
        }
        _ => Vec::new(),
    }
}
