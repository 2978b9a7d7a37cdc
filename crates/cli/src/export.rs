//! Values for which Arrow's writers would print something else, and say nothing.

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float64Type, Int64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};

const PLAIN: FormatOptions<'static> = FormatOptions::new();

/// Fails at a time that is beyond the calendar, where a writer would print a complaint as its value.
pub fn check_times(array: &ArrayRef) -> Result<(), ArrowError> {
    if !array.data_type().is_temporal() {
        let data = array.to_data();
        return data
            .child_data()
            .iter()
            .try_for_each(|part| check_times(&make_array(part.clone())));
    }
    // Intervals have no such count, and are all printable.
    let Ok(counts) = cast(array, &DataType::Int64) else { return Ok(()) };
    let counts = counts.as_primitive::<Int64Type>().iter().zip(0..);
    let counts = counts.filter_map(|(count, row)| Some((count?, row)));
    let formatter = ArrayFormatter::try_new(array, &PLAIN)?;
    for (count, row) in counts.clone().min().into_iter().chain(counts.max()) {
        if formatter.value(row).try_to_string()? == "<invalid>" {
            let kind = array.data_type();
            return Err(ArrowError::CastError(format!("{count} is too long for a {kind}")));
        }
    }
    Ok(())
}

/// Prints infinity and NaN, which JSON lacks, as strings that `append` reads back, and not as null.
#[derive(Debug)]
pub struct NamedFloats;

struct Floats<'a> {
    values: Vec<f64>,
    finite: ArrayFormatter<'a>,
}

impl EncoderFactory for NamedFloats {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if !array.data_type().is_floating() {
            return Ok(None);
        }
        let values =
            cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().values().to_vec();
        let floats = Floats { values, finite: ArrayFormatter::try_new(array, &PLAIN)? };
        Ok(Some(NullableEncoder::new(Box::new(floats), array.nulls().cloned())))
    }
}

impl Encoder for Floats<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.values[row] {
            f64::INFINITY => out.extend(br#""Infinity""#),
            f64::NEG_INFINITY => out.extend(br#""-Infinity""#),
            value if value.is_nan() => out.extend(br#""NaN""#),
            _ => out.extend(self.finite.value(row).to_string().into_bytes()),
        }
    }
}
