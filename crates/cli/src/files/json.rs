//! The rows of a JSON file, which are objects: one after another, or in an array.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use arrow::json::reader::{Decoder, ReaderBuilder};
use futures::stream::{self, StreamExt};
use ledgerline::{Batches, Result, Rows};
use ledgerline_data::{Guess, as_text, from_text};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::brackets::CheckedBrackets;
use super::source::{Source, Text, cut_short};
use super::{Dialect, first_misfit, nesting, read_as};

/// Its columns in the order in which they first appear, each with the first type that keeps all its values.
pub async fn schema(source: &mut Source, dialect: &Dialect) -> Result<SchemaRef> {
    let looks = nesting::columns(source.text(dialect.encoding).await?).map_err(source.blame())?;
    let mut guesses = Vec::from_iter(looks.iter().map(|it| Guess::new(it.data_type())));
    let mut texts = Texts::open(source, dialect, &looks).await?;
    while let Some(batch) = texts.next_batch().map_err(source.blame())? {
        guesses.iter_mut().zip(batch.columns()).for_each(|(guess, column)| guess.see(column));
    }
    let fields =
        looks.iter().zip(guesses).map(|(it, kind)| Field::new(it.name(), kind.finish(), true));
    Ok(Schema::new(Vec::from_iter(fields)).into())
}

/// If it `notes_omissions`, a last column tells the names that a row leaves out from its nulls.
pub async fn rows(
    source: &mut Source,
    dialect: &Dialect,
    table: &Schema,
    notes_omissions: bool,
) -> Result<Batches> {
    let schema = read_as(table.fields().iter().map(|it| it.name()), table);
    let (mut texts, mut before) = (Texts::open(source, dialect, schema.fields()).await?, 0);
    texts.taken = notes_omissions.then(Vec::new);
    let mut next = move || {
        let Some(batch) = texts.next_batch()? else { return Ok(None) };
        let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
            from_text(column, field.data_type()).map_err(|error| {
                match column.data_type().is_nested() {
                    true => format!("in {:?}: {error}", field.name()),
                    false => {
                        let row = before + first_misfit(column, field.data_type()) + 1;
                        format!("in row {row}, in {:?}: {error}", field.name())
                    }
                }
            })
        });
        let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
        let mut fields = schema.fields().to_vec();
        if let Some(json) = &mut texts.taken {
            columns.push(Arc::new(omissions(&std::mem::take(json), schema.fields())?));
            fields.push(Field::new(Rows::NOTES_COLUMN, DataType::Utf8, true).into());
        }
        before += batch.num_rows();
        RecordBatch::try_new(Schema::new(fields).into(), columns)
            .map(Some)
            .map_err(|it| it.to_string())
    };
    let bad = source.blame::<String>();
    Ok(stream::iter(std::iter::from_fn(move || next().map_err(&bad).transpose())).boxed())
}

/// The [`Rows::NOTES_COLUMN`] for some whole rows, between which there may be commas and brackets.
fn omissions(mut json: &[u8], fields: &Fields) -> Result<StringArray, String> {
    let mut notes = Vec::new();
    while let Some(start) = memchr::memchr(b'{', json) {
        let row =
            <&RawValue>::deserialize(&mut serde_json::Deserializer::from_slice(&json[start..]));
        let row = row.map_err(|error| error.to_string())?;
        notes.push(left_out(row, fields, "").map_err(|error| error.to_string())?);
        json = &json[start + row.get().len()..];
    }
    Ok(notes.into())
}

fn left_out(object: &RawValue, fields: &Fields, prefix: &str) -> serde_json::Result<String> {
    let given: Option<HashMap<String, &RawValue>> = serde_json::from_str(object.get())?;
    let Some(given) = given else { return Ok(String::new()) };
    let notes = fields.iter().map(|field| match (given.get(field.name()), field.data_type()) {
        (None, _) => Ok(format!("{prefix}{}\0\0", field.name())),
        (Some(value), DataType::Struct(members)) => {
            left_out(value, members, &format!("{prefix}{}\0", field.name()))
        }
        _ => Ok(String::new()),
    });
    notes.collect()
}

/// Rows whose numbers and times are still as they are written.
struct Texts {
    text: BufReader<CheckedBrackets<Text>>,
    decoder: Decoder,
    line: usize,
    /// What the decoder has read, if that is wanted.
    taken: Option<Vec<u8>>,
}

impl Texts {
    async fn open(source: &mut Source, dialect: &Dialect, columns: &Fields) -> Result<Self> {
        let text = BufReader::new(CheckedBrackets::new(source.text(dialect.encoding).await?));
        let fields = columns.iter().map(|it| Field::new(it.name(), as_text(it.data_type()), true));
        let decoder = ReaderBuilder::new(Schema::new(Vec::from_iter(fields)).into())
            .with_strict_mode(true)
            .with_coerce_primitive(true)
            .with_flatten(true)
            .with_batch_size(super::BATCH_ROWS)
            .build_decoder();
        Ok(Self { text, decoder: decoder.map_err(source.blame())?, line: 1, taken: None })
    }

    /// The decoder is given a line at a time, since its errors do not say where they are.
    fn next_batch(&mut self) -> Result<Option<RecordBatch>, String> {
        loop {
            let line = self.line;
            let bytes = self.text.fill_buf().map_err(|error| cut_short(&error, line))?;
            let bytes = memchr::memchr(b'\n', bytes).map_or(bytes, |end| &bytes[..=end]);
            let taken = self.decoder.decode(bytes).map_err(|it| format!("on line {line}: {it}"))?;
            let is_done = bytes.is_empty() || taken < bytes.len();
            self.line += usize::from(bytes[..taken].ends_with(b"\n"));
            self.taken.iter_mut().for_each(|all| all.extend_from_slice(&bytes[..taken]));
            self.text.consume(taken);
            if is_done {
                return self.decoder.flush().map_err(|error| error.to_string());
            }
        }
    }
}
