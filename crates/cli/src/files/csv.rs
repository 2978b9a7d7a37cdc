//! A CSV file's columns and rows. Its blocks are parsed on many threads, and come out in order.

use std::borrow::Cow;
use std::iter::{from_fn, once};
use std::sync::{Arc, Once};

use arrow::array::{Array, ArrayRef, RecordBatch, StringArray, StringBuilder};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline::{Batches, Result};
use ledgerline_data::dates::from_format;
use ledgerline_data::{Guess, compute, from_text};

use super::header::{self, TITLE_ADVICE};
use super::records::{Block, Blocks, Value};
use super::source::Source;
use super::{Dialect, first_misfit, read_as};

const BLOCKS_AT_ONCE: usize = 24;

/// What is needed to read any of a file's blocks.
struct Layout {
    /// A column with an empty name must have no values, and is left out.
    header: Vec<String>,
    /// The columns that have names, in the types of the table's.
    schema: SchemaRef,
    separator: u8,
    dialect: Dialect,
    warning: Once,
}

/// A block's named columns as they are written, and where each row starts.
type Texts = (Vec<StringArray>, Vec<usize>);

/// Its columns, each with the first type that keeps all its values.
pub async fn schema(
    source: &mut Source,
    separator: u8,
    dialect: &Dialect,
    table: &Schema,
) -> Result<SchemaRef> {
    let (named, mut blocks) = each_block(source, separator, dialect, table, Layout::guess).await?;
    let mut all = Vec::from_iter(named.fields().iter().map(|_| Guess::of_text()));
    while let Some(more) = blocks.try_next().await? {
        all.iter_mut().zip(more).for_each(|(guess, more)| guess.merge(more));
    }
    let fields = named.fields().iter().map(|it| it.name()).zip(&all).map(|(name, guess)| {
        if let Some(odd) = guess.spoiler().filter(|_| table.fields().find(name).is_none()) {
            tracing::warn!(
                "the column {name:?} is taken as text, since it holds {odd:?}. If it is of numbers \
                 or dates, mend that value or pass --null, --decimal-comma or --date-format"
            );
        }
        Field::new(name, guess.finish(), true)
    });
    Ok(Schema::new(Vec::from_iter(fields)).into())
}

pub async fn rows(
    source: &mut Source,
    separator: u8,
    dialect: &Dialect,
    table: &Schema,
) -> Result<Batches> {
    Ok(each_block(source, separator, dialect, table, Layout::batch).await?.1.boxed())
}

async fn each_block<T: Send + 'static>(
    source: &mut Source,
    separator: u8,
    dialect: &Dialect,
    table: &Schema,
    work: fn(&Layout, &Block) -> Result<T, String>,
) -> Result<(SchemaRef, impl Stream<Item = Result<T>> + Send + Unpin + use<T>)> {
    source.check_rereadable()?;
    let (mut blocks, bad) =
        (Blocks::new(source.text(dialect.encoding).await?, separator), source.blame());
    let (header, first) = header::read(&mut blocks, separator, dialect, table).map_err(&bad)?;
    let schema = read_as(header.iter().filter(|name| !name.is_empty()), table);
    let kinds = schema.fields().iter().map(|it| it.data_type());
    if let Some(kind) = kinds.into_iter().find(|it| it.is_nested() || it.is_binary()) {
        return Err(bad(format!("CSV cannot hold a {kind}: use JSON lines")));
    }
    let (named, dialect, warning) = (schema.clone(), dialect.clone(), Once::new());
    let layout = Arc::new(Layout { header, schema, separator, dialect, warning });
    let first = once(first).filter(|it| !it.text.is_empty()).map(Ok);
    let tasks = first.chain(from_fn(move || blocks.next_block().transpose())).map(move |block| {
        let (layout, bad) = (layout.clone(), bad.clone());
        let bytes = block.as_ref().map_or(0, |it| it.text.len() as u64);
        compute(bytes, move || block.and_then(|block| work(&layout, &block)).map_err(bad))
    });
    Ok((named, stream::iter(tasks).buffered(BLOCKS_AT_ONCE).boxed()))
}

impl Layout {
    fn guess(&self, block: &Block) -> Result<Vec<Guess>, String> {
        let guesses = self.texts(block)?.0.into_iter().map(|texts| {
            let (mut guess, plain) = (Guess::of_text(), self.plain(&texts));
            guess.see(&plain);
            if plain.null_count() > texts.null_count() {
                guess.see_blank();
            }
            guess
        });
        Ok(guesses.collect())
    }

    fn batch(&self, block: &Block) -> Result<RecordBatch, String> {
        let (columns, starts) = self.texts(block)?;
        let columns = columns.into_iter().zip(self.schema.fields()).map(|(texts, field)| {
            let (name, kind) = (field.name(), field.data_type());
            if kind.is_string() {
                return Ok(Arc::new(texts) as ArrayRef);
            }
            let plain = self.plain(&texts);
            from_text(&plain, kind).map_err(|_| {
                let row = first_misfit(&plain, kind);
                let (line, text) =
                    (block.line_at(starts[row]), format!("{:.80}", texts.value(row)));
                let advice = advice(&text, kind);
                format!("on line {line}, in {name:?}: {kind} cannot hold {text:?} exactly{advice}")
            })
        });
        RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_, _>>()?)
            .map_err(|error| error.to_string())
    }

    fn texts(&self, block: &Block) -> Result<Texts, String> {
        let mut columns =
            Vec::from_iter(self.header.iter().map(|_| StringBuilder::with_capacity(0, 0)));
        let (mut values, mut starts, mut next) = (Vec::new(), Vec::new(), 0);
        while next < block.text.len() {
            let start = next;
            next = block.record(start, self.separator, self.header.len(), &mut values)?;
            if self.is_row(&values, || block.line_at(start))? {
                starts.push(start);
                for (column, value) in columns.iter_mut().zip(&values) {
                    let is_value = |text: &&str| self.dialect.null.iter().all(|null| null != text);
                    column.append_option(value.as_deref().filter(is_value));
                }
            }
        }
        let named = columns.iter_mut().zip(&self.header).filter(|(_, name)| !name.is_empty());
        Ok((named.map(|(column, _)| column.finish()).collect(), starts))
    }

    /// Refuses a record that does not fit the header. A blank line is a row only in a file of one column.
    fn is_row(&self, values: &[Value<'_>], line: impl Fn() -> usize) -> Result<bool, String> {
        let (found, width) = (values.len(), self.header.len());
        if found == 1 && width > 1 && values[0].as_ref().is_none_or(|it| it.trim().is_empty()) {
            return Ok(false);
        } else if found != width {
            let (line, or_more) = (line(), if found > width { " or more" } else { "" });
            return Err(format!(
                "line {line} has {found} values{or_more}, and not {width} as the header has: mend \
                 it, or {TITLE_ADVICE}"
            ));
        }
        let mut named = values.iter().zip(&self.header);
        if let Some(at) = named.position(|(value, name)| name.is_empty() && value.is_some()) {
            let column = at + 1;
            return Err(format!("column {column} has no name: give it one, or {TITLE_ADVICE}"));
        }
        let is_empty = values.iter().all(Option::is_none);
        if is_empty && width > 1 && !self.dialect.skip_empty_rows {
            self.warning.call_once(|| {
                tracing::warn!(
                    "line {} holds only separators, and is taken as a row of nulls. To pass over \
                     such empty rows, pass --skip-empty-rows",
                    line()
                );
            });
        }
        Ok(!(is_empty && self.dialect.skip_empty_rows))
    }

    /// Values that are not to be text, in the usual notation. A blank one is null.
    fn plain(&self, texts: &StringArray) -> ArrayRef {
        let Dialect { date_format, decimal_comma, .. } = &self.dialect;
        let is_bare = |text: &str| !text.is_empty() && text.trim().len() == text.len();
        if date_format.is_none() && !decimal_comma && texts.iter().flatten().all(is_bare) {
            return Arc::new(texts.clone());
        }
        let respelt = texts.iter().map(|text| {
            let text = text.map(str::trim).filter(|it| !it.is_empty())?;
            let date = date_format.as_ref().and_then(|format| from_format(text, format));
            let number = || decimal_comma.then(|| with_decimal_point(text)).flatten();
            Some(date.or_else(number).map_or(Cow::Borrowed(text), Cow::Owned))
        });
        Arc::new(StringArray::from_iter(respelt))
    }
}

/// Points become commas in turn, so that `1.234` is refused, and never read as a fraction.
fn with_decimal_point(number: &str) -> Option<String> {
    let swapped = number.chars().map(|letter| match letter {
        ',' => Some('.'),
        '.' => Some(','),
        '0'..='9' | '+' | '-' | 'e' | 'E' => Some(letter),
        _ => None,
    });
    swapped.collect()
}

/// The option that may make a value fit.
fn advice(text: &str, kind: &DataType) -> &'static str {
    let is_year_first = text.bytes().take_while(u8::is_ascii_digit).count() >= 4;
    if !text.contains(|it: char| it.is_numeric()) {
        ": if that stands for no value, name it with --null"
    } else if kind.is_numeric() && text.contains(',') {
        ": take out what separates thousands, and for a decimal comma pass --decimal-comma"
    } else if matches!(kind, DataType::Date32 | DataType::Timestamp(..)) && !is_year_first {
        ": say how dates are written, as in --date-format %d/%m/%Y"
    } else {
        ""
    }
}
