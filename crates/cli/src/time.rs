//! Times and spans, as people write them.

use std::time::Duration;

use chrono::{DateTime, NaiveDate, NaiveDateTime, SecondsFormat, Utc};
use ledgerline::Time;

/// RFC 3339; a date, or a date and time, in UTC; or a span and then `ago`.
pub fn instant(text: &str) -> Result<Time, &'static str> {
    if let Some(ago) = text.strip_suffix("ago").and_then(|ago| span(ago.trim()).ok()) {
        return Ok(Time(Utc::now().timestamp_micros()) - ago);
    }
    let time = (text.parse::<DateTime<Utc>>().ok().map(|time| time.naive_utc()))
        .or_else(|| text.replacen(' ', "T", 1).parse::<NaiveDateTime>().ok())
        .or_else(|| text.parse::<NaiveDate>().ok().map(Into::into))
        .ok_or("expected a time such as 2027-01-31T09:00:00Z, 2027-01-31 or '2h ago'")?;
    Ok(Time(time.and_utc().timestamp_micros()))
}

/// A span with its unit, or a number of seconds.
pub fn span(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let span = seconds.or_else(|| humantime::parse_duration(text).ok());
    span.ok_or("expected a span such as 30s, 6h or 62d")
}

/// To the microsecond, so that `--as-of` with a commit's time finds that commit.
pub fn show(time: Time) -> String {
    let shown = DateTime::from_timestamp_micros(time.0);
    shown.map_or_else(|| time.0.to_string(), |t| t.to_rfc3339_opts(SecondsFormat::Micros, true))
}

/// In days, not in months of uncertain length.
pub fn show_span(span: Duration) -> String {
    match (span.as_secs() / 86_400, span.as_secs() % 86_400) {
        (days @ 1.., 0) => format!("{days}d"),
        _ => humantime::format_duration(span).to_string(),
    }
}
