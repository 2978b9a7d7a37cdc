//! Values that are written as text. Each is kept as it is written, or refused.
//!
//! Arrow's parsers round and cut to fit a type. So a text file is read with [`as_text`] types, and
//! only [`from_text`] turns text into numbers and times.

use std::borrow::Cow;
use std::fmt::LowerExp;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, PrimitiveArray, StringArray, make_array,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Field, FieldRef,
    Float32Type, Float64Type, Int64Type, TimeUnit, UInt64Type,
};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};

use crate::conform::cast;
use crate::dates::from_any_format;
use crate::late_times::late_times_in_utc;

type Result<T> = std::result::Result<T, ArrowError>;

/// The same type, with text in place of its numbers, times and bytes.
pub fn as_text(kind: &DataType) -> DataType {
    map_leaves(
        kind,
        &mut |leaf| match leaf.is_numeric() || leaf.is_temporal() || leaf.is_binary() {
            true => DataType::Utf8,
            false => leaf.clone(),
        },
    )
}

/// Converts an array of the type `as_text(to)`, or fails at a value that `to` would change.
pub fn from_text(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if array.data_type() == to {
        return Ok(array.clone());
    }
    if to.is_null() && array.null_count() == array.len() {
        return Ok(arrow::array::new_null_array(to, array.len()));
    }
    if let Some(texts) = array.as_string_opt() {
        return parse(texts, to);
    }
    let data = array.to_data();
    let parts = data.child_data().iter().zip(parts_of(to)).map(|(part, field)| {
        Ok(from_text(&make_array(part.clone()), field.data_type())?.into_data())
    });
    let parts = parts.collect::<Result<_>>()?;
    let array = make_array(data.into_builder().data_type(to.clone()).child_data(parts).build()?);
    array.as_map_opt().map_or(Ok(()), check_keys).map(|()| array)
}

/// Two texts, such as `1` and `01`, may have become one key.
fn check_keys(maps: &arrow::array::MapArray) -> Result<()> {
    let converter = RowConverter::new(vec![SortField::new(maps.key_type().clone())])?;
    let keys = converter.convert_columns(std::slice::from_ref(maps.keys()))?;
    for ends in maps.offsets().windows(2) {
        let mut seen = std::collections::HashSet::new();
        if !(ends[0]..ends[1]).all(|at| seen.insert(keys.row(at as usize))) {
            return Err(ArrowError::ParseError("a map has one key in two spellings".to_owned()));
        }
    }
    Ok(())
}

fn parse(texts: &StringArray, to: &DataType) -> Result<ArrayRef> {
    match to {
        &DataType::Decimal128(precision, scale) => {
            let unscaled = |text: &str| Number::of(text)?.unscaled(precision, scale);
            let values = each::<Decimal128Type>(texts, to, unscaled)?;
            Ok(Arc::new(values.with_precision_and_scale(precision, scale)?))
        }
        DataType::Duration(_) => cast(&parse(texts, &DataType::Int64)?, to),
        DataType::Float32 => {
            Ok(Arc::new(each::<Float32Type>(texts, to, |it| float(it, f32::DIGITS))?))
        }
        DataType::Float64 => {
            Ok(Arc::new(each::<Float64Type>(texts, to, |it| float(it, f64::DIGITS))?))
        }
        DataType::UInt64 => Ok(Arc::new(each::<UInt64Type>(texts, to, whole)?)),
        DataType::Boolean => {
            let value = |text| truth(text).ok_or_else(|| misfit(text, to));
            let values = texts.iter().map(|text| text.map(value).transpose());
            Ok(Arc::new(values.collect::<Result<BooleanArray>>()?))
        }
        _ if to.is_binary() => {
            let bytes = |text| hex::decode(text).map_err(|_| misfit(text, to));
            let values = texts.iter().map(|text| text.map(bytes).transpose());
            cast(&(Arc::new(values.collect::<Result<BinaryArray>>()?) as ArrayRef), to)
        }
        _ if to.is_integer() => {
            cast(&(Arc::new(each::<Int64Type>(texts, to, whole)?) as ArrayRef), to)
        }
        _ => {
            let respelt = |text| from_any_format(text).map_or(Cow::Borrowed(text), Cow::Owned);
            let texts = StringArray::from_iter(texts.iter().map(|text| text.map(respelt)));
            let lost = texts.iter().flatten().find(|text| !keeps_time(text, to));
            lost.map_or_else(|| times(&texts, to), |text| Err(misfit(text, to)))
        }
    }
}

/// In the spellings that PostgreSQL takes.
fn truth(text: &str) -> Option<bool> {
    let is_among = |words: [&str; 6]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    let is_true = is_among(["true", "t", "yes", "y", "on", "1"]);
    (is_true || is_among(["false", "f", "no", "n", "off", "0"])).then_some(is_true)
}

fn whole<W: FromStr + TryFrom<i128>>(text: &str) -> Option<W> {
    let spelt_otherwise =
        || Number::of(text)?.unscaled(DECIMAL128_MAX_PRECISION, 0)?.try_into().ok();
    text.parse().ok().or_else(spelt_otherwise)
}

/// As in SQL, text without an offset is in UTC. Arrow would read it in the column's zone.
fn times(texts: &StringArray, to: &DataType) -> Result<ArrayRef> {
    let DataType::Timestamp(unit, Some(_)) = to else {
        return cast(&(Arc::new(texts.clone()) as ArrayRef), to);
    };
    cast(&cast(&late_times_in_utc(texts), &DataType::Timestamp(*unit, Some("UTC".into())))?, to)
}

fn each<T: ArrowPrimitiveType>(
    texts: &StringArray,
    to: &DataType,
    parse: impl Fn(&str) -> Option<T::Native>,
) -> Result<PrimitiveArray<T>> {
    let value = |text: &str| parse(text.trim()).ok_or_else(|| misfit(text, to));
    texts.iter().map(|text| text.map(value).transpose()).collect()
}

fn misfit(text: &str, to: &DataType) -> ArrowError {
    ArrowError::ParseError(format!("{to} cannot hold {text:?} exactly"))
}

/// A number in decimal notation: its digits, times a power of ten.
#[derive(Debug)]
pub struct Number<'a> {
    is_negative: bool,
    /// From before the point and from after it. With no zero at either end, so none for zero itself.
    parts: [&'a str; 2],
    exponent: i64,
}

impl PartialEq for Number<'_> {
    fn eq(&self, other: &Self) -> bool {
        (self.is_negative, self.exponent) == (other.is_negative, other.exponent)
            && self.digits().eq(other.digits())
    }
}

impl<'a> Number<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        let digits =
            |text: &'a str| text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
        let (whole, rest) = digits(text.strip_prefix(['+', '-']).unwrap_or(text));
        let (fraction, rest) = rest.strip_prefix('.').map_or(("", rest), digits);
        let exponent: i32 = match rest {
            _ if whole.is_empty() && fraction.is_empty() => return None,
            "" => 0,
            _ => rest.strip_prefix(['e', 'E'])?.parse().ok()?,
        };
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        let parts = match (whole, fraction) {
            (_, "") => [whole.trim_end_matches('0'), ""],
            ("", _) => ["", fraction.trim_start_matches('0')],
            _ => [whole, fraction],
        };
        let shift = (whole.len() - parts[0].len()) as i64 - fraction.len() as i64;
        let exponent = if parts == ["", ""] { 0 } else { i64::from(exponent) + shift };
        Some(Self { is_negative: text.starts_with('-'), parts, exponent })
    }

    fn digits(&self) -> impl Iterator<Item = u8> {
        self.parts[0].bytes().chain(self.parts[1].bytes()).map(|digit| digit - b'0')
    }

    fn digit_count(&self) -> usize {
        self.parts[0].len() + self.parts[1].len()
    }

    /// How many digits it has before the point, and how many after.
    pub fn places(&self) -> (i64, i64) {
        ((self.digit_count() as i64 + self.exponent).max(0), (-self.exponent).max(0))
    }

    pub(crate) fn unscaled(&self, precision: u8, scale: i8) -> Option<i128> {
        match self.digit_count() {
            0 => return Some(0),
            count if count > DECIMAL128_MAX_PRECISION.into() => return None,
            _ => {}
        }
        let zeros = u32::try_from(self.exponent + i64::from(scale)).ok()?;
        let size = self.digits().fold(0, |size, digit| size * 10 + i128::from(digit));
        let size = size.checked_mul(10_i128.checked_pow(zeros)?)?;
        (size < 10_i128.pow(precision.into())).then_some(if self.is_negative {
            -size
        } else {
            size
        })
    }
}

/// The nearest float, if it gives the text back when printed to as many digits, or in the fewest.
/// Any number of moderate size does that has no more digits than are `sure`.
fn float<F: FromStr + LowerExp>(text: &str, sure: u32) -> Option<F> {
    let value = text.parse().ok()?;
    // Infinity and NaN, by name.
    if !text.contains(|letter: char| letter.is_ascii_digit()) {
        return Some(value);
    }
    let given = Number::of(text)?;
    if given.digit_count() <= sure as usize && given.exponent.abs() <= 30 {
        return Some(value);
    }
    let is_given = |printed: String| Number::of(&printed).as_ref() == Some(&given);
    // No float has more digits than this.
    let places = given.digit_count().clamp(1, 800) - 1;
    (is_given(format!("{value:e}")) || is_given(format!("{value:.places$e}"))).then_some(value)
}

/// The clock in a date or timestamp, and the zone after it. Either may be empty.
pub fn clock_and_zone(text: &str) -> (&str, &str) {
    let rest = text.trim().split_once(['T', 't', ' ']).map_or("", |(_, rest)| rest);
    let zone = rest.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
    (&rest[..rest.len() - zone.len()], zone.trim())
}

/// Whether a type has room for all that the text says, supposing that it is a time.
fn keeps_time(text: &str, to: &DataType) -> bool {
    let is_zero = |text: &str| text.chars().all(|it| "0:.+-".contains(it));
    let fits = |clock: &str, unit: &TimeUnit| {
        let (whole, fraction) = clock.split_once('.').unwrap_or((clock, ""));
        let places = match unit {
            TimeUnit::Second => 0,
            TimeUnit::Millisecond => 3,
            TimeUnit::Microsecond => 6,
            TimeUnit::Nanosecond => 9,
        };
        // A leap second would become the second after it.
        fraction.trim_end_matches('0').len() <= places && !whole.ends_with("60")
    };
    let (clock, zone) = clock_and_zone(text);
    // Arrow moves a time to UTC as it drops its zone, which changes what the clock says.
    let keeps_clock = is_zero(zone) || ["Z", "z", "UTC"].contains(&zone);
    match to {
        DataType::Timestamp(unit, zone) => fits(clock, unit) && (keeps_clock || zone.is_some()),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            text.contains(':') && fits(text.split_whitespace().next().unwrap_or(text), unit)
        }
        _ => is_zero(clock) && keeps_clock,
    }
}

pub(crate) fn parts_of(kind: &DataType) -> &[FieldRef] {
    match kind {
        DataType::Struct(fields) => fields,
        DataType::List(part) | DataType::FixedSizeList(part, _) | DataType::Map(part, _) => {
            std::slice::from_ref(part)
        }
        _ => &[],
    }
}

/// The same nesting, in which any part but a map's keys may be null.
pub fn loosened(kind: &DataType) -> DataType {
    let part = |it: &Field, may_be_null| {
        Arc::new(it.clone().with_data_type(loosened(it.data_type())).with_nullable(may_be_null))
    };
    match kind {
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|f| part(f, true)).collect())
        }
        DataType::List(item) => DataType::List(part(item, true)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(part(item, true), *length),
        DataType::Map(entries, is_sorted) => {
            let halves = parts_of(entries.data_type()).iter().zip([false, true]);
            let pair =
                DataType::Struct(halves.map(|(half, is_value)| part(half, is_value)).collect());
            DataType::Map(Arc::new(Field::clone(entries).with_data_type(pair)), *is_sorted)
        }
        _ => kind.clone(),
    }
}

/// The same nesting, with each type that holds no other replaced, depth first.
pub fn map_leaves(kind: &DataType, leaf: &mut impl FnMut(&DataType) -> DataType) -> DataType {
    let mut part =
        |it: &FieldRef| Arc::new(Field::clone(it).with_data_type(map_leaves(it.data_type(), leaf)));
    match kind {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(part).collect()),
        DataType::List(item) => DataType::List(part(item)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(part(item), *length),
        DataType::Map(entries, is_sorted) => DataType::Map(part(entries), *is_sorted),
        _ => leaf(kind),
    }
}
