//! The options that say what a file cannot say of itself.

use std::fmt::Write;

use chrono::NaiveDate;
use encoding_rs::Encoding;

/// How files are written.
#[derive(Clone, Debug, clap::Args)]
pub struct Dialect {
    /// What separates the values of a CSV file, such as ';' or tab [default: a comma, or in a .tsv file a tab].
    #[arg(long, alias = "delimiter", value_name = "CHARACTER", value_parser = separator)]
    pub separator: Option<u8>,
    /// The encoding of a text file that has no byte order mark, such as windows-1252.
    #[arg(long, default_value = "utf-8", value_name = "NAME", value_parser = encoding)]
    pub encoding: &'static Encoding,
    /// How many lines of a CSV file stand above its header.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub skip_lines: usize,
    /// Pass over the lines of a CSV file that hold only separators. They are otherwise rows of nulls.
    #[arg(long)]
    pub skip_empty_rows: bool,
    /// A value that stands for null in a CSV file, such as NA. May be repeated.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub null: Vec<String>,
    /// How a CSV file writes its dates, such as %d/%m/%Y. A time of day may follow each.
    #[arg(long, value_name = "FORMAT", value_parser = date_format)]
    pub date_format: Option<String>,
    /// Read 7,5 in a CSV file as seven and a half.
    #[arg(long)]
    pub decimal_comma: bool,
    /// State that a file's rows are in the order in which pandas saved them, so that an index of evenly spaced ids fits them.
    #[arg(long)]
    pub trust_pandas_index: bool,
}

fn separator(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => Err("give one ASCII character other than a quote, or the word tab"),
    }
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("give a name such as windows-1252, latin1, utf-16le or shift_jis")
}

/// A format with an hour or a zone is refused, since those would be read and then dropped.
fn date_format(format: &str) -> Result<String, &'static str> {
    let (day, mut printed) = (NaiveDate::default(), String::new());
    let is_of_dates = write!(printed, "{}", day.format(format)).is_ok()
        && NaiveDate::parse_from_str(&printed, format).is_ok();
    is_of_dates.then(|| format.to_owned()).ok_or("give only a day, a month and a year: %d/%m/%Y")
}
