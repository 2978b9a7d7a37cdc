//! Fits arrays to a table's fields: a user's on the way in, and a file's on the way out.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, FixedSizeListArray, ListArray, MapArray,
    RecordBatch, RecordBatchOptions, StringArray, StructArray, UInt64Array, new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options, nullif, take};
use arrow::datatypes::{
    DataType, Decimal128Type, Field as ArrowField, Fields, Float32Type, Float64Type, SchemaRef,
};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use ledgerline_format::adoption::{Adopted, Adoption};
use ledgerline_format::{
    ColumnId, DataFile, Definition, Field, FormerName, Location, Result, Type, Value,
};

use crate::text::Number;
use crate::types::{Form, leaf_type, stored_id};
use crate::{RangeIndex, adopted, define, extension, invalid, uuids, widens};

/// Up to so many fields are found sooner one by one than through a map.
const FEW_FIELDS: usize = 32;

/// Where arrays come from, which decides how fields are matched and how far values are trusted.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin<'a> {
    /// By name. A cast must lose nothing, and a field that the table lacks is an error.
    User,
    /// By name, and in the table's shape already.
    Table,
    /// By field id.
    File,
    /// By the names that fields had at this revision.
    Import(u32, &'a [FormerName]),
    /// As the table's source found them, but for the columns whose one value it gave.
    Adopted(&'a Adoption, &'a Adopted),
}

impl<'a> Origin<'a> {
    /// That of a file which is in a table.
    pub fn of(file: &'a DataFile, table: &'a Definition) -> Self {
        match file.location {
            _ if let Some((table, file)) = table.adoption.as_deref().zip(file.adopted()) => {
                Self::Adopted(table, file)
            }
            Location::Imported(_) => Self::Import(file.revision, &table.former_names),
            _ => Self::File,
        }
    }

    /// Which of `given` holds `field`, a member of the struct `parent`.
    pub fn find(self, given: &Fields, parent: ColumnId, field: &Field) -> Option<usize> {
        given.iter().position(|candidate| match self {
            Self::User | Self::Table => *candidate.name() == field.name,
            Self::File => stored_id(candidate) == Some(field.id),
            Self::Import(revision, former_names) => {
                let former = former_names.iter().find(|former| {
                    former.until > revision
                        && former.parent == parent
                        && former.name == *candidate.name()
                });
                former.map_or(*candidate.name() == field.name, |former| former.id == field.id)
            }
            Self::Adopted(adoption, _) => {
                self.constant(field).is_none() && adopted::is_field(adoption, candidate, field)
            }
        })
    }

    /// The same for several fields, without a search of all of `given` for each.
    pub fn find_all<'f>(
        self,
        given: &Fields,
        parent: ColumnId,
        fields: impl Iterator<Item = &'f Field>,
    ) -> Vec<Option<usize>> {
        // Backwards, so that the first of two alike stays in the map.
        let places = given.iter().enumerate().rev();
        match self {
            Self::User | Self::Table if given.len() > FEW_FIELDS => {
                let places: HashMap<_, _> = places.map(|(at, it)| (it.name(), at)).collect();
                fields.map(|field| places.get(&field.name).copied()).collect()
            }
            Self::File if given.len() > FEW_FIELDS => {
                let places: HashMap<_, _> = places.map(|(at, it)| (stored_id(it), at)).collect();
                fields.map(|field| places.get(&Some(field.id)).copied()).collect()
            }
            _ => fields.map(|field| self.find(given, parent, field)).collect(),
        }
    }

    /// The value that a column has in every row, whatever the file holds. Within, None is null.
    pub fn constant(self, field: &Field) -> Option<Option<&'a Value>> {
        let Self::Adopted(_, file) = self else { return None };
        file.constant(field.id).map(Option::as_ref)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Conform<'a> {
    pub origin: Origin<'a>,
    pub form: Form,
}

impl Conform<'_> {
    /// `schema` must be `fields` in the form asked for.
    pub fn batch(
        self,
        batch: &RecordBatch,
        fields: &[Field],
        schema: &SchemaRef,
    ) -> Result<RecordBatch> {
        let rows = batch.num_rows();
        if matches!(self.origin, Origin::User) {
            batch.schema_ref().fields().iter().try_for_each(|it| extension::check_values(it))?;
            let is_wanted = |index: &RangeIndex| fields.iter().any(|it| it.name == index.name);
            if let Some(index) = RangeIndex::of(batch.schema_ref()).filter(is_wanted) {
                return Err(index.lost_from_rows());
            }
        }
        let columns =
            self.members(batch.schema_ref().fields(), batch.columns(), (rows, None), 0, fields)?;
        if let Some((field, _)) = fields.iter().zip(&columns).find(|pair| lacks_values(*pair)) {
            return Err(invalid(format!("the column {:?} cannot be null", field.name)));
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(invalid)
    }

    fn members(
        self,
        given: &Fields,
        arrays: &[ArrayRef],
        (rows, hidden): (usize, Option<&NullBuffer>),
        parent: ColumnId,
        fields: &[Field],
    ) -> Result<Vec<ArrayRef>> {
        let places = self.origin.find_all(given, parent, fields.iter());
        if matches!(self.origin, Origin::User)
            && places.iter().flatten().count() < given.len()
            && let Some(extra) = (0..given.len()).find(|index| !places.contains(&Some(*index)))
        {
            let name = given[extra].name();
            define::column(fields, name)?;
            return Err(invalid(format!("the column {name:?} is given twice")));
        }
        // A struct that is null in every row needs none of its fields.
        let is_unseen = hidden.is_some_and(|it| it.null_count() == rows);
        let member = |(field, place): (&Field, Option<usize>)| match place {
            Some(index) => self.part(&arrays[index], field, hidden),
            None if let Some(value) = self.origin.constant(field) => {
                self.array(&adopted::repeat(value, &field.kind, rows).map_err(invalid)?, field)
            }
            None if field.nullable || is_unseen => {
                Ok(new_null_array(&self.form.data_type(&field.kind), rows))
            }
            None => Err(invalid(format!("the required column {:?} is missing", field.name))),
        };
        fields.iter().zip(places).map(member).collect()
    }

    pub fn array(self, array: &ArrayRef, field: &Field) -> Result<ArrayRef> {
        self.part(array, field, None)
    }

    /// The rows that are null in `hidden` lie under a null, at any depth. They may hold anything:
    /// Parquet's reader leaves a null in a required field there, and a fixed list with no items.
    fn part(
        self,
        array: &ArrayRef,
        field: &Field,
        hidden: Option<&NullBuffer>,
    ) -> Result<ArrayRef> {
        let misfit = |error: ArrowError| invalid(format!("in {:?}: {error}", field.name));
        match (array.data_type(), &field.kind) {
            (DataType::Null, kind) => Ok(new_null_array(&self.form.data_type(kind), array.len())),
            (DataType::Dictionary(_, values), _) => {
                self.part(&cast(array, values).map_err(misfit)?, field, hidden)
            }
            (DataType::RunEndEncoded(_, values), _) => {
                self.part(&cast(array, values.data_type()).map_err(misfit)?, field, hidden)
            }
            (DataType::Struct(given), Type::Struct(fields)) => {
                let (array, hidden) = (array.as_struct(), NullBuffer::union(array.nulls(), hidden));
                let rows = (array.len(), hidden.as_ref());
                let members = self.members(given, array.columns(), rows, field.id, fields)?;
                // Arrow excuses a required member's nulls only by those of the struct itself.
                let needs_excuse = fields.iter().zip(&members).any(lacks_values);
                let nulls = if needs_excuse { hidden } else { array.nulls().cloned() };
                let built = StructArray::try_new(self.form.fields(fields), members, nulls);
                Ok(Arc::new(built.map_err(misfit)?))
            }
            (_, Type::List(item)) => {
                let list = self.as_list(array, field)?;
                let (_, offsets, values, nulls) = list.into_parts();
                let values = self.array(&values, item)?;
                let built = ListArray::try_new(self.form.item(item), offsets, values, nulls);
                Ok(Arc::new(built.map_err(misfit)?))
            }
            (given, Type::FixedList(item, length)) => {
                let inner = item_of(given).ok_or_else(|| self.mismatch(array, field))?;
                let fixed = masked(array, hidden)
                    .and_then(|lists| cast(&lists, &DataType::FixedSizeList(inner, *length)))
                    .map_err(misfit)?;
                let (fixed, nulls) = (fixed.as_fixed_size_list(), fixed.nulls().cloned());
                let hidden = nulls.as_ref().map(|nulls| nulls.expand(*length as usize));
                let values = self.part(fixed.values(), item, hidden.as_ref())?;
                let built =
                    FixedSizeListArray::try_new(self.form.item(item), *length, values, nulls);
                Ok(Arc::new(built.map_err(misfit)?))
            }
            (_, Type::Map { key, value }) => {
                let (_, offsets, pairs, nulls) = self.as_list(array, field)?.into_parts();
                if pairs.null_count() > 0 {
                    return Err(invalid(format!("in {:?}: a map has a null entry", field.name)));
                }
                // Lists that are all empty may have no type.
                let halves = if pairs.data_type().is_null() && pairs.is_empty() {
                    Some((&pairs, &pairs))
                } else {
                    halves(&pairs)
                };
                let (keys, values) = halves.ok_or_else(|| self.mismatch(array, field))?;
                let parts = vec![self.array(keys, key)?, self.array(values, value)?];
                let fields = Fields::from(vec![self.form.field(key), self.form.field(value)]);
                let pairs = StructArray::try_new(fields, parts, None).map_err(misfit)?;
                let entries = self.form.entries(key, value);
                Ok(Arc::new(
                    MapArray::try_new(entries, offsets, pairs, nulls, false).map_err(misfit)?,
                ))
            }
            (given, _) if field.uuid && given.is_string() => masked(array, hidden)
                .and_then(|texts| uuids::from_texts(&texts, |text| uuids::parse(text).map(Some)))
                .map_err(misfit),
            // Under a null struct, pyarrow leaves bytes of no length.
            (given, Type::FixedBinary(_)) if given.is_binary() => {
                self.leaf(&masked(array, hidden).map_err(misfit)?, field)
            }
            _ => self.leaf(array, field),
        }
    }

    fn as_list(self, array: &ArrayRef, field: &Field) -> Result<ListArray> {
        let list = match (array.data_type(), item_of(array.data_type())) {
            (DataType::List(_), _) => Ok(array.as_list().clone()),
            (DataType::Map(entries, _), _) => {
                let map = array.as_map();
                let (offsets, pairs) = (map.offsets().clone(), Arc::new(map.entries().clone()));
                ListArray::try_new(entries.clone(), offsets, pairs, map.nulls().cloned())
            }
            // A null still has its places, which may hold anything. `take` leaves them out.
            (DataType::FixedSizeList(..), Some(item)) if array.null_count() > 0 => {
                let all = UInt64Array::from_iter_values(0..array.len() as u64);
                let list = cast(array, &DataType::List(item)).and_then(|it| take(&it, &all, None));
                list.map(|list| list.as_list().clone())
            }
            (_, Some(item)) => {
                cast(array, &DataType::List(item)).map(|list| list.as_list().clone())
            }
            (_, None) => return Err(self.mismatch(array, field)),
        };
        list.and_then(trim).map_err(|error| invalid(format!("in {:?}: {error}", field.name)))
    }

    fn leaf(self, array: &ArrayRef, field: &Field) -> Result<ArrayRef> {
        let fitted = self.fit(array, field)?;
        let checked = match (self.origin, fitted.data_type()) {
            (Origin::User, DataType::Utf8) => check_utf8(fitted.as_string()),
            // Parquet keeps only as many bytes as the precision needs.
            (
                Origin::User | Origin::Import(..) | Origin::Adopted(..),
                DataType::Decimal128(precision, _),
            ) => fitted.as_primitive::<Decimal128Type>().validate_decimal_precision(*precision),
            // Or else no compaction could store them.
            (Origin::Import(..) | Origin::Adopted(..), DataType::Timestamp(..)) => {
                cast(&fitted, &Form::Stored.data_type(&field.kind)).map(drop)
            }
            _ => Ok(()),
        };
        checked.map_err(|error| invalid(format!("in {:?}: {error}", field.name)))?;
        Ok(fitted)
    }

    fn fit(self, array: &ArrayRef, field: &Field) -> Result<ArrayRef> {
        let wanted = self.form.data_type(&field.kind);
        let misfit = |error| invalid(format!("{:?} must be {wanted}: {error}", field.name));
        let inexact = || {
            let (name, given) = (&field.name, array.data_type());
            invalid(format!(
                "{name:?} must be {wanted}, which cannot hold these {given} values exactly: \
                 cast them first"
            ))
        };
        if *array.data_type() == wanted {
            return Ok(array.clone());
        }
        if !matches!(self.origin, Origin::User) {
            let array = in_utc(array, &wanted).map_err(misfit)?;
            let converted = cast(&array, &wanted).map_err(misfit)?;
            // Parquet has no seconds, so a file's unit may be finer than its column's.
            let is_finer = matches!((array.data_type(), &wanted),
                (DataType::Timestamp(from, _), DataType::Timestamp(to, _))
                | (DataType::Time32(from), DataType::Time32(to)) if from > to);
            let is_cut = is_finer && !comes_back(&array, &converted);
            return if is_cut { Err(inexact()) } else { Ok(converted) };
        }
        let given = match leaf_type(array.data_type()) {
            Some(given) if is_same_sort(&given, &field.kind) => given,
            // A frame's column that holds only nulls may have any type.
            _ if array.null_count() == array.len() && !array.is_empty() => {
                return Ok(new_null_array(&wanted, array.len()));
            }
            _ => return Err(self.mismatch(array, field)),
        };
        let converted = cast(array, &wanted).map_err(misfit)?;
        let is_exact = (widens(&given, &field.kind) && given != Type::Date)
            || comes_back(array, &converted)
            || reads_the_same(array, &converted);
        if is_exact { Ok(converted) } else { Err(inexact()) }
    }

    fn mismatch(self, array: &ArrayRef, field: &Field) -> ledgerline_format::Error {
        let (name, wanted) = (&field.name, self.form.data_type(&field.kind));
        let wanted = if field.uuid { "UUID".to_owned() } else { wanted.to_string() };
        invalid(format!("{name:?} must be {wanted}, not {}: cast it first", array.data_type()))
    }
}

/// Whether a required field has nulls.
fn lacks_values((field, values): (&Field, &ArrayRef)) -> bool {
    !field.nullable && values.null_count() > 0
}

/// The same values, with a null wherever one is hidden.
pub fn masked(array: &ArrayRef, hidden: Option<&NullBuffer>) -> Result<ArrayRef, ArrowError> {
    hidden.map_or(Ok(array.clone()), |hidden| nullif(array, &(!hidden.inner()).into()))
}

/// A map's keys and values. They come in that order, unless their names say otherwise.
fn halves(pairs: &ArrayRef) -> Option<(&ArrayRef, &ArrayRef)> {
    let pairs = pairs.as_struct_opt()?;
    let [first, second] = pairs.columns() else { return None };
    let is_reversed = matches!(pairs.column_names()[..], ["value", _] | [_, "key"]);
    Some(if is_reversed { (second, first) } else { (first, second) })
}

/// Fails where Arrow's default would put a null, or infinity for a number.
pub fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    // Arrow divides by a power of ten, which can miss the nearest float. Parsing never does.
    if array.data_type().is_decimal() && to.is_floating() {
        return cast(&cast(array, &DataType::Utf8)?, to);
    }
    if makes_decimal(array.data_type(), to) {
        return to_decimals(array, to, false);
    }
    // Polars' bytes are views, which Arrow cannot cast to a fixed length in one step.
    if matches!((array.data_type(), to), (DataType::BinaryView, DataType::FixedSizeBinary(_))) {
        return cast(&cast(array, &DataType::LargeBinary)?, to);
    }
    let options = CastOptions { safe: false, ..CastOptions::default() };
    let converted = cast_with_options(array, to, &options)?;
    if to.is_floating() && (array.data_type().is_floating() || array.data_type().is_string()) {
        check_finite(array, &converted)?;
    }
    Ok(converted)
}

/// Whether a cast is one for [`to_decimals`].
pub fn makes_decimal(from: &DataType, to: &DataType) -> bool {
    from.is_floating() && matches!(to, DataType::Decimal128(_, 0..))
}

/// Floats as the decimal type `to`. One that does not fit fails, or is null if `is_lenient`.
///
/// Arrow's cast multiplies in floats, and so makes up the last digits of a long decimal. Here a long
/// one has the digits that a fraction is printed with, and a whole number's in full. A float with
/// more places than `scale` is rounded as Arrow and DuckDB round it.
pub fn to_decimals(
    floats: &ArrayRef,
    to: &DataType,
    is_lenient: bool,
) -> Result<ArrayRef, ArrowError> {
    /// Below this, a product's error is too small to reach its last whole digit.
    const LONG: f64 = 1e14;
    let &DataType::Decimal128(precision, scale @ 0..) = to else { return cast(floats, to) };
    let (most, places) = (10_i128.pow(precision.into()), usize::from(scale.unsigned_abs()));
    let unit = 10_f64.powi(scale.into());
    let unscaled = |float: f64| {
        let rounded =
            || Some((float * unit).round() as i128).filter(|it| (1 - most..most).contains(it));
        if (float * unit).abs() < LONG {
            return rounded();
        }
        // Only its length is used, since it rounds a tie upwards and Python to the even digit.
        let fewest = float.to_string().split_once('.').map_or(0, |(_, places)| places.len());
        if fewest > places {
            return rounded();
        }
        let short = format!("{float:.fewest$}");
        let text = if short.parse() == Ok(float) { short } else { format!("{float:.places$}") };
        Number::of(&text)?.unscaled(precision, scale)
    };
    let misfit = |float| ArrowError::CastError(format!("{float:?} is out of the range of {to}"));
    let wide = cast(floats, &DataType::Float64)?;
    let wide = wide.as_primitive::<Float64Type>();
    let made: Decimal128Array = match is_lenient {
        true => wide.unary_opt(unscaled),
        false => wide.try_unary(|it| unscaled(it).ok_or_else(|| misfit(it)))?,
    };
    Ok(Arc::new(made.with_precision_and_scale(precision, scale)?))
}

/// Fails if a number has become infinity.
fn check_finite(given: &ArrayRef, floats: &ArrayRef) -> Result<(), ArrowError> {
    let wide = arrow::compute::cast(floats, &DataType::Float64)?;
    for (row, float) in wide.as_primitive::<Float64Type>().iter().enumerate() {
        if float.is_some_and(f64::is_infinite) {
            let text = array_value_to_string(given, row)?;
            if text.contains(|letter: char| letter.is_ascii_digit()) {
                let kind = floats.data_type();
                return Err(ArrowError::CastError(format!("{text} is too large for {kind}")));
            }
        }
    }
    Ok(())
}

/// Whether a cast has lost nothing.
fn comes_back(given: &ArrayRef, converted: &ArrayRef) -> bool {
    cast(converted, given.data_type()).is_ok_and(|back| back.as_ref() == given.as_ref())
}

/// Whether each float that was narrowed still has its value, or else its digits, as 19.99 has.
fn reads_the_same(given: &ArrayRef, converted: &ArrayRef) -> bool {
    let floats =
        given.as_primitive_opt::<Float64Type>().zip(converted.as_primitive_opt::<Float32Type>());
    let is_same = |(wide, narrow): (f64, f32)| {
        wide.is_nan() || wide == f64::from(narrow) || format!("{narrow:e}").parse() == Ok(wide)
    };
    floats.is_some_and(|(wide, narrow)| {
        wide.iter().zip(narrow).filter_map(|(a, b)| a.zip(b)).all(is_same)
    })
}

/// Arrays from other libraries arrive unchecked, and no reader of Parquet takes text that is not.
fn check_utf8(texts: &StringArray) -> Result<(), ArrowError> {
    let (ends, bytes) = (texts.value_offsets(), texts.value_data());
    let text =
        |first: i32, last: i32| str::from_utf8(bytes.get(first as usize..last as usize)?).ok();
    let is_whole = text(ends[0], ends[texts.len()]).is_some_and(|all| {
        ends.iter().all(|end| all.is_char_boundary(end.wrapping_sub(ends[0]) as usize))
    });
    // Anything may lie under a null.
    let is_sound = |row: usize| texts.is_null(row) || text(ends[row], ends[row + 1]).is_some();
    if is_whole || (0..texts.len()).all(is_sound) {
        return Ok(());
    }
    let problem = "some text is not UTF-8: decode it first, or use a binary column";
    Err(ArrowError::InvalidArgumentError(problem.to_owned()))
}

/// A file's timestamps count from the epoch in UTC even if it does not say so, as with INT96.
fn in_utc(array: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    match (array.data_type(), wanted) {
        (DataType::Timestamp(unit, None), DataType::Timestamp(_, Some(_))) => {
            cast(array, &DataType::Timestamp(*unit, Some("+00:00".into())))
        }
        _ => Ok(array.clone()),
    }
}

/// A slice of a list still holds the whole list's items, which would be weighed and cast each time.
fn trim(list: ListArray) -> Result<ListArray, ArrowError> {
    let (first, last) = (list.offsets()[0] as usize, list.offsets()[list.len()] as usize);
    if last - first == list.values().len() {
        return Ok(list);
    }
    let (item, offsets, values, nulls) = list.into_parts();
    let offsets = OffsetBuffer::from_lengths(offsets.lengths());
    ListArray::try_new(item, offsets, values.slice(first, last - first), nulls)
}

/// The field of the values in any kind of list.
pub fn item_of(list: &DataType) -> Option<Arc<ArrowField>> {
    match list {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _) => {
            Some(Arc::new(item.as_ref().clone().with_nullable(true)))
        }
        _ => None,
    }
}

/// Whether values of the two types mean the same sort of thing, so that a cast is no guess.
pub fn is_same_sort(a: &Type, b: &Type) -> bool {
    let sort = |kind: &Type| match kind {
        Type::Boolean => "truth",
        Type::String => "text",
        Type::Binary | Type::FixedBinary(_) => "bytes",
        Type::Date | Type::Timestamp { zone: None, .. } => "local time",
        Type::Timestamp { .. } => "instant",
        Type::Time(_) => "time of day",
        Type::Duration(_) => "duration",
        Type::List(_) | Type::FixedList(..) | Type::Struct(_) | Type::Map { .. } => "nested",
        _ => "number",
    };
    sort(a) == sort(b)
}
