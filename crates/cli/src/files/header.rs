//! The line of a CSV file that names its columns.

use arrow::datatypes::Schema;

use super::Dialect;
use super::records::{Block, Blocks};

pub const TITLE_ADVICE: &str = "if a title stands above the header, pass --skip-lines";
/// The usual separators: the byte, its name, and how to ask for it.
const SEPARATORS: [(u8, &str, &str); 4] = [
    (b',', "commas", "','"),
    (b';', "semicolons", "';'"),
    (b'\t', "tabs", "tab"),
    (b'|', "bars", "'|'"),
];

/// The names, spelt as `table` spells them, and the rest of the block that they were in.
pub fn read(
    blocks: &mut Blocks,
    separator: u8,
    dialect: &Dialect,
    table: &Schema,
) -> Result<(Vec<String>, Block), String> {
    let (mut block, mut skipped) = (Block::default(), 0);
    let is_for_excel = |text: &str| matches!(text.as_bytes(), [b's', b'e', b'p', b'=', it, b'\r' | b'\n', ..] if *it == separator);
    while block.text.is_empty()
        || is_for_excel(&block.text)
        || skipped < dialect.skip_lines
        || block.text.starts_with(['\r', '\n'])
    {
        if !block.text.is_empty() {
            block.skip_line();
            skipped += 1;
        } else if let Some(next) = blocks.next_block()? {
            block = next;
        } else {
            return Ok((Vec::new(), block));
        }
    }
    let mut values = Vec::new();
    let end = block.record(0, separator, usize::MAX, &mut values);
    let given = Vec::from_iter(values.iter().map(|it| it.as_deref().unwrap_or_default()));
    let fits = end.is_ok() && given.iter().all(|name| table.fields().find(name).is_some());
    let names = Vec::from_iter(given.iter().map(|name| spelt(name, &given, table).to_owned()));
    if dialect.separator.is_none() && !fits {
        check_separator(&block.text, separator)?;
        let are_known = names.iter().all(|name| table.fields().find(name).is_some());
        if !are_known || end.as_ref().is_ok_and(|at| has_spaces(&block, *at, separator)) {
            check_spaces(&given)?;
        }
    }
    block.advance(end?);
    Ok((names, block))
}

/// Case and outer spaces do not count, if that leaves just one column that the name can mean.
fn spelt<'a>(name: &'a str, header: &[&str], table: &'a Schema) -> &'a str {
    if table.fields().find(name).is_some() {
        return name;
    }
    let (plain, own) = (name.trim().to_lowercase(), table.fields().iter().map(|it| &**it.name()));
    let mut alike = own.filter(|it| it.trim().to_lowercase() == plain && !header.contains(it));
    match (alike.next(), alike.next()) {
        (Some(only), None) => only,
        _ => name.trim_end(),
    }
}

/// Refuses a first line that has, outside of quotes, as many of another separator as of the one
/// that is assumed.
fn check_separator(text: &str, assumed: u8) -> Result<(), String> {
    let (mut counts, mut is_quoted) = ([0_usize; 256], false);
    for byte in text.bytes() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            b'\r' | b'\n' if !is_quoted => break,
            byte => counts[usize::from(byte)] += usize::from(!is_quoted),
        }
    }
    let count = |byte: u8| counts[usize::from(byte)];
    let others = SEPARATORS.into_iter().filter(|(byte, ..)| *byte != assumed);
    match others.max_by_key(|(byte, ..)| count(*byte)) {
        Some((byte, name, option)) if count(byte) >= count(assumed).max(1) => Err(format!(
            "its first line is separated by {name}: pass --separator {option}, or --separator {:?} \
             if they are part of a column's name",
            char::from(assumed)
        )),
        _ => Ok(()),
    }
}

/// Whether a space follows a separator in the record that starts here.
fn has_spaces(block: &Block, at: usize, separator: u8) -> bool {
    let mut values = Vec::new();
    let _ = block.record(at, separator, usize::MAX, &mut values);
    values.iter().skip(1).flatten().any(|value| value.starts_with(' '))
}

fn check_spaces(names: &[&str]) -> Result<(), String> {
    if names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' ')) {
        let problem = "a space follows each separator, and would be part of each name and value: \
                       take those out, or to keep them pass --separator";
        return Err(problem.to_owned());
    }
    Ok(())
}
