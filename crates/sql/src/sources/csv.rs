//! CSV files. They are read as text, and a column gets a type only if all its values keep their
//! meaning in it. Arrow's own guess would make a number of the postcode `00456`.

use std::fs::File;
use std::io::Seek;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::csv::ReaderBuilder;
use arrow::csv::reader::Format;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use ledgerline::Result;

use super::files::{BATCH_ROWS, Local, Reader};

/// In the order of preference.
const GUESSES: [DataType; 5] = [
    DataType::Boolean,
    DataType::Int64,
    DataType::Float64,
    DataType::Date32,
    DataType::Timestamp(TimeUnit::Microsecond, None),
];

#[derive(Clone, Copy, Debug)]
pub struct Csv {
    pub delimiter: u8,
    pub has_header: bool,
    pub is_all_text: bool,
}

impl Default for Csv {
    fn default() -> Self {
        Self { delimiter: b',', has_header: true, is_all_text: false }
    }
}

impl Csv {
    pub fn as_text(self, mut file: File) -> Result<Reader, ArrowError> {
        let format = Format::default().with_header(self.has_header).with_delimiter(self.delimiter);
        let (header, _) = format.infer_schema(&mut file, Some(0))?;
        file.rewind()?;
        let fields = header.fields().iter().enumerate().map(|(at, field)| {
            let name = if self.has_header { field.name().clone() } else { format!("column{at}") };
            Field::new(name, DataType::Utf8, true)
        });
        let builder = ReaderBuilder::new(Schema::new(Vec::from_iter(fields)).into());
        Ok(Box::new(builder.with_format(format).with_batch_size(BATCH_ROWS).build(file)?))
    }

    /// Types for the columns of `text`, which all the files have.
    pub fn guess(self, files: &[Local], text: &SchemaRef) -> Result<SchemaRef> {
        // A column has no guesses until it has a value.
        let mut guesses = vec![None; text.fields().len()];
        for file in files.iter().filter(|_| !self.is_all_text) {
            file.with(|file| {
                for batch in self.as_text(file)? {
                    let batch = batch?;
                    for (field, guesses) in text.fields().iter().zip(&mut guesses) {
                        let column = batch.column(batch.schema_ref().index_of(field.name())?);
                        if column.null_count() < column.len() {
                            guesses
                                .get_or_insert_with(|| GUESSES.to_vec())
                                .retain(|it| fits(column, it));
                        }
                    }
                }
                Ok(())
            })?;
        }
        let typed = text.fields().iter().zip(guesses).map(|(field, guesses)| {
            let kind = guesses.into_iter().flatten().next().unwrap_or(DataType::Utf8);
            Field::new(field.name(), kind, true)
        });
        Ok(Arc::new(Schema::new(Vec::from_iter(typed))))
    }
}

fn fits(column: &ArrayRef, kind: &DataType) -> bool {
    let looks_right = |text: &str| {
        let digits = text.trim().trim_start_matches('-');
        let is_code = matches!(digits.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'+', ..]);
        match kind {
            DataType::Boolean => ["true", "false"].iter().any(|it| text.eq_ignore_ascii_case(it)),
            DataType::Int64 => !is_code,
            // A float would lose the last digits of a long whole number.
            DataType::Float64 => {
                !is_code && (digits.len() < 16 || digits.contains(['.', 'e', 'E']))
            }
            DataType::Date32 => text.len() == 10 && text.as_bytes()[4] == b'-',
            _ => true,
        }
    };
    column.as_string::<i32>().iter().flatten().all(looks_right)
        && cast(column, kind).is_ok_and(|typed| typed.null_count() == column.null_count())
}
