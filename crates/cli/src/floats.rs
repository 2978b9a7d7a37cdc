//! Floats in JSON, which has no infinity or NaN. Arrow's writer would print null for them.

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};

const PLAIN: FormatOptions<'static> = FormatOptions::new();

/// Prints them as the strings "Infinity", "-Infinity" and "NaN", which `append` reads back.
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
