//! Dates as people write them, spelt again as in ISO 8601.

use chrono::NaiveDate;

/// Those in which the day cannot be taken for the month.
const UNAMBIGUOUS: [&str; 7] =
    ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y", "%B %d, %Y", "%B %d %Y"];

/// None for text that needs no help, or that can be given none.
pub(crate) fn from_any_format(text: &str) -> Option<String> {
    match text.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, _]
        | [_, _, _, _, b'-', _, _, b'-', _, _, _, _, _, b':', _, _, b':', ..] => None,
        _ => UNAMBIGUOUS.iter().find_map(|format| from_format(text, format)),
    }
}

/// Text that begins with a date in one of chrono's formats. A time of day may follow it.
pub fn from_format(text: &str, format: &str) -> Option<String> {
    let (day, rest) = NaiveDate::parse_and_remainder(text, format).ok()?;
    // `%Y` also takes a year of two digits, or the day in 01/02/03.
    let day = Some(day).filter(|day| chrono::Datelike::year(day) >= 1000)?;
    if rest.is_empty() {
        return Some(day.to_string());
    }
    let (hours, rest) = rest.strip_prefix(['T', ' '])?.split_once(':')?;
    let (minutes, rest) = rest.split_at_checked(2)?;
    // In 08:30.5 the fraction is not one of a second.
    let lacks_seconds = rest.is_empty() || rest.starts_with([' ', 'Z', '+', '-']);
    let (hours, seconds) = (hours.parse::<u8>().ok()?, if lacks_seconds { ":00" } else { "" });
    Some(format!("{day}T{hours:02}:{minutes}{seconds}{rest}"))
}
