//! Summer time after 2099, where Arrow's tables of zones end. A later time is read as the same day
//! of the last year before then that has its calendar.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use chrono::{Datelike, Days, NaiveDate, SecondsFormat, Utc};

const LAST_YEAR: i32 = 2099;

/// The year that stands in for a later one, and the days from it to that.
pub fn stand_in(year: i32) -> Option<(i32, i64)> {
    let start = |year| NaiveDate::from_yo_opt(year, 1);
    let own = start(year).filter(|_| year > LAST_YEAR)?;
    // In the last year itself, the tables do not reach to the end in every zone.
    let mut earlier = (0..LAST_YEAR).rev().map_while(start);
    let like =
        earlier.find(|it| (it.weekday(), it.leap_year()) == (own.weekday(), own.leap_year()));
    like.map(|it| (it.year(), (own - it).num_days()))
}

/// The same times, with those that Arrow would misread spelt in UTC.
pub fn late_times_in_utc(texts: &StringArray) -> ArrayRef {
    let respelt = |text| in_utc(text).map_or(Cow::Borrowed(text), Cow::Owned);
    Arc::new(StringArray::from_iter(texts.iter().map(|text| text.map(respelt))))
}

/// None for text that needs no help, or that is left for the cast to judge.
pub fn in_utc(text: &str) -> Option<String> {
    let (year, rest) = text.trim().split_at_checked(4)?;
    let (year, days) = stand_in(year.parse().ok()?)?;
    let time = string_to_datetime(&Utc, &format!("{year}{rest}")).ok()?;
    // To add a length of time would lose a leap second.
    let time = time.checked_add_days(Days::new(days.unsigned_abs()))?;
    (time.year() <= 9999).then(|| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}
