//! CSV, in which a value that is left out is null, and `""` is an empty text.
//!
//! Arrow's reader and writer take those two for one, and its reader passes over a row that is one
//! null. It also takes the end of the file, or any later quote, to close a quote that was left open.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, StringBuilder, new_null_array};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};

type Result<T> = std::result::Result<T, ArrowError>;

const BYTE_ORDER_MARK: &str = "\u{feff}";
/// Of a value, and of the rows before it in its batch. Twice this fits an Arrow array.
const MOST_BYTES: usize = 1_000_000_000;
/// The usual separators: the byte, its name, and how to ask for it.
const SEPARATORS: [(u8, &str, &str); 4] = [
    (b',', "commas", "','"),
    (b';', "semicolons", "';'"),
    (b'\t', "tabs", "tab"),
    (b'|', "bars", "'|'"),
];

#[derive(Clone, Copy, PartialEq)]
enum Place {
    StartOfValue,
    /// A quote within such a value is only a letter, as in `5" pipe`.
    Bare,
    Quoted,
    /// Just past a quote that closes a value, or that is the first of a pair within it.
    PastQuote,
}

/// A file's rows, after the names of its columns.
pub struct Reader {
    pub names: Vec<String>,
    source: BufReader<File>,
    separator: u8,
    line: u64,
    last_byte: u8,
}

impl Reader {
    pub fn new(file: File, separator: u8) -> Result<Self> {
        let mut source = BufReader::new(file);
        if source.fill_buf()?.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            source.consume(BYTE_ORDER_MARK.len());
        }
        let mut reader = Self { names: Vec::new(), source, separator, line: 1, last_byte: 0 };
        reader.names = reader.row()?.into_iter().flatten().map(Option::unwrap_or_default).collect();
        Ok(reader)
    }

    /// The next rows, as columns that are to become `kinds`. Numbers and times are still text.
    pub fn columns(&mut self, kinds: &[DataType], most: usize) -> Result<Option<Vec<ArrayRef>>> {
        let mut columns = Vec::from_iter(kinds.iter().map(|_| StringBuilder::new()));
        let (mut rows, mut bytes) = (0, 0);
        while rows < most && bytes < MOST_BYTES {
            let Some(row) = self.row()? else { break };
            for ((column, kind), value) in columns.iter_mut().zip(kinds).zip(row) {
                let value = value.filter(|text| !text.is_empty() || *kind == DataType::Utf8);
                bytes += value.as_ref().map_or(0, String::len);
                column.append_option(value);
            }
            rows += 1;
        }
        let finish = |(mut column, kind): (StringBuilder, &DataType)| -> Result<ArrayRef> {
            let texts = column.finish();
            match kind {
                DataType::Boolean => {
                    let truths = texts.iter().map(|text| text.map(truth).transpose());
                    Ok(Arc::new(truths.collect::<Result<BooleanArray>>()?))
                }
                DataType::Null => Ok(new_null_array(kind, rows)),
                _ if kind.is_string() || kind.is_primitive() => Ok(Arc::new(texts)),
                _ => Err(no_such_type(kind)),
            }
        };
        (rows > 0).then(|| columns.into_iter().zip(kinds).map(finish).collect()).transpose()
    }

    /// An empty line is a row only in a file of one column.
    fn row(&mut self) -> Result<Option<Vec<Option<String>>>> {
        loop {
            let (line, width) = (self.line, self.names.len());
            match self.values()? {
                Some(values) if width != 1 && values == [None] => {}
                Some(values) if width != 0 && values.len() != width => {
                    let (found, or_more) =
                        (values.len(), if values.len() > width { " or more" } else { "" });
                    return Err(bad(format!(
                        "line {line} has {found} values{or_more}, and not {width} as the header has"
                    )));
                }
                values => return Ok(values),
            }
        }
    }

    /// Those of one line. It stops at the first that has no column, since a line may have no end.
    fn values(&mut self) -> Result<Option<Vec<Option<String>>>> {
        let (mut values, mut text) = (Vec::new(), Vec::new());
        let (mut place, mut began_on) = (Place::StartOfValue, self.line);
        loop {
            let byte = self.source.fill_buf()?.first().copied();
            self.source.consume(usize::from(byte.is_some()));
            let last = std::mem::replace(&mut self.last_byte, byte.unwrap_or_default());
            self.line += u64::from(byte == Some(b'\n'));
            let is_separator = byte == Some(self.separator);
            let ends_value = is_separator || matches!(byte, None | Some(b'\r' | b'\n'));
            place = match (place, byte) {
                (Place::StartOfValue, None) if values.is_empty() => return Ok(None),
                (Place::StartOfValue, Some(b'\n')) if last == b'\r' => place,
                (Place::StartOfValue, Some(b'"')) => {
                    began_on = self.line;
                    Place::Quoted
                }
                (Place::Quoted, Some(b'"')) => Place::PastQuote,
                (Place::Quoted, Some(byte)) | (Place::PastQuote, Some(byte @ b'"')) => {
                    text.push(byte);
                    Place::Quoted
                }
                (Place::Quoted, None) => return Err(unclosed(began_on)),
                (Place::PastQuote, _) if !ends_value => return Err(unclosed(began_on)),
                (_, Some(byte)) if !ends_value => {
                    text.push(byte);
                    Place::Bare
                }
                _ => {
                    let not_text = |_| bad(format!("line {began_on} is not UTF-8"));
                    let value = String::from_utf8(std::mem::take(&mut text)).map_err(not_text)?;
                    values.push((place != Place::StartOfValue).then_some(value));
                    if !is_separator || (1..values.len()).contains(&self.names.len()) {
                        return Ok(Some(values));
                    }
                    Place::StartOfValue
                }
            };
            if text.len() > MOST_BYTES {
                return Err(bad(format!("a value on line {began_on} is longer than a gigabyte")));
            }
        }
    }
}

/// Reads the value of `--separator`.
pub fn separator(text: &str) -> std::result::Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => Err("give one ASCII character other than a quote, or the word tab"),
    }
}

/// Refuses a file whose first line has, outside of quotes, as many of another separator as of
/// the one that is assumed.
pub fn check_separator(file: File, assumed: u8) -> Result<()> {
    let (mut counts, mut is_quoted, mut has_begun) = ([0_usize; 256], false, false);
    for byte in BufReader::new(file).bytes() {
        match byte? {
            b'"' => is_quoted = !is_quoted,
            b'\r' | b'\n' if has_begun && !is_quoted => break,
            b'\r' | b'\n' => {}
            byte => {
                has_begun |= !BYTE_ORDER_MARK.as_bytes().contains(&byte);
                counts[usize::from(byte)] += usize::from(!is_quoted);
            }
        }
    }
    let count = |byte: u8| counts[usize::from(byte)];
    let others = SEPARATORS.into_iter().filter(|(byte, ..)| *byte != assumed);
    match others.max_by_key(|(byte, ..)| count(*byte)) {
        Some((byte, name, option)) if count(byte) >= count(assumed).max(1) => Err(bad(format!(
            "its first line is separated by {name}: pass --separator {option}, or --separator {:?} \
             if they are part of a column's name",
            char::from(assumed)
        ))),
        _ => Ok(()),
    }
}

/// Refuses a first line that is a title, or whose separators have spaces after them.
pub fn check_header(names: &[String]) -> Result<()> {
    if let Some(at) = names.iter().position(String::is_empty) {
        return Err(bad(format!(
            "column {} has no name: the first line must be the header, with no title above it",
            at + 1
        )));
    }
    if names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' ')) {
        let problem = "a space follows each separator, and would be part of each name and value: \
                       take those out, or to keep them pass --separator";
        return Err(bad(problem.to_owned()));
    }
    Ok(())
}

fn truth(text: &str) -> Result<bool> {
    let truth = text.to_ascii_lowercase().parse();
    truth.map_err(|_| bad(format!("{text:?} is neither true nor false")))
}

/// Writes one line.
pub fn write_row(
    out: &mut impl Write,
    values: impl IntoIterator<Item = Option<impl AsRef<str>>>,
) -> Result<()> {
    for (at, value) in values.into_iter().enumerate() {
        out.write_all(if at == 0 { b"" } else { b"," })?;
        match value.as_ref().map(AsRef::as_ref) {
            Some(text) if text.is_empty() || text.contains([',', '"', '\r', '\n']) => {
                write!(out, "\"{}\"", text.replace('"', "\"\""))?;
            }
            text => out.write_all(text.unwrap_or_default().as_bytes())?,
        }
    }
    Ok(writeln!(out)?)
}

pub fn write_rows(out: &mut impl Write, batch: &RecordBatch) -> Result<()> {
    let (mut columns, options) = (Vec::new(), FormatOptions::new());
    for column in batch.columns() {
        if column.data_type().is_nested() {
            return Err(no_such_type(column.data_type()));
        }
        columns.push((ArrayFormatter::try_new(column, &options)?, column.logical_nulls()));
    }
    for row in 0..batch.num_rows() {
        let values = columns.iter().map(|(cells, nulls)| {
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            is_valid.then(|| cells.value(row).try_to_string()).transpose()
        });
        write_row(out, values.collect::<Result<Vec<_>>>()?)?;
    }
    Ok(())
}

fn unclosed(line: u64) -> ArrowError {
    bad(format!(
        "the quote on line {line} is not closed at the end of a value: a quote within a quoted \
         value must be doubled"
    ))
}

fn no_such_type(kind: &DataType) -> ArrowError {
    bad(format!("CSV cannot hold a {kind}: use JSON lines"))
}

fn bad(problem: String) -> ArrowError {
    ArrowError::CsvError(problem)
}
