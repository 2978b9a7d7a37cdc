//! JSON as DuckDB reads it: with `NaN` and `Infinity`, which Python writes, and with trailing commas.
//!
//! The parser takes neither. So it is given a text of the same length without them, and each value
//! that it finds there is taken from the same place in the original.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

const SPACES: [char; 4] = [' ', '\t', '\n', '\r'];
const NAMED_FLOATS: [&str; 3] = ["nan", "inf", "infinity"];

/// The text of one valid value, with no space around it.
#[derive(Clone, Copy)]
pub struct Json<'a>(&'a str);

impl<'a> Json<'a> {
    pub fn parse(text: &'a str) -> serde_json::Result<Self> {
        serde_json::from_str::<&RawValue>(&strict(text))?;
        // Only a string that is decoded is checked for half of a surrogate pair.
        if text.contains(r"\u") {
            let mut escaped = tokens(text).filter(|(_, token)| token.contains(r"\u"));
            escaped.try_for_each(|(_, token)| serde_json::from_str::<String>(token).map(drop))?;
        }
        Ok(Self(text.trim_matches(SPACES)))
    }

    /// Empty, unless it is an array.
    pub fn items(self) -> Vec<Self> {
        let strict = strict(self.0);
        let items: Vec<&RawValue> = serde_json::from_str(&strict).unwrap_or_default();
        items.into_iter().map(|item| self.part(&strict, item)).collect()
    }

    /// In the order of the text. Empty, unless it is an object.
    pub fn members(self) -> Vec<(String, Self)> {
        let strict = strict(self.0);
        let Members(members) = serde_json::from_str(&strict).unwrap_or_default();
        members.into_iter().map(|(key, value)| (key, self.part(&strict, value))).collect()
    }

    /// The original of a value that is borrowed from `strict`.
    fn part(self, strict: &str, value: &RawValue) -> Self {
        let start = value.get().as_ptr().addr() - strict.as_ptr().addr();
        Self(&self.0[start..start + value.get().len()])
    }

    /// Without spaces between its tokens, and without trailing commas. Numbers keep all their digits.
    pub fn minified(self) -> String {
        let kept = tokens(self.0).filter(|(at, _)| !begins_with_last_comma(&self.0[*at..]));
        kept.map(|(_, token)| token).collect()
    }

    /// A string without its quotes. None for `null`.
    pub fn as_text(self) -> Option<String> {
        serde_json::from_str(self.0).unwrap_or_else(|_| Some(self.minified()))
    }

    /// DuckDB's name for its type.
    pub fn kind(self) -> &'static str {
        match self.0.as_bytes() {
            [b'{', ..] => "OBJECT",
            [b'[', ..] => "ARRAY",
            [b'"', ..] => "VARCHAR",
            b"true" | b"false" => "BOOLEAN",
            b"null" => "NULL",
            _ if self.0.parse::<u64>().is_ok() => "UBIGINT",
            _ if self.0.parse::<i64>().is_ok() => "BIGINT",
            _ => "DOUBLE",
        }
    }
}

/// With a number for each named float, and a space for each trailing comma.
fn strict(text: &str) -> Cow<'_, str> {
    let (mut strict, mut previous) = (Cow::Borrowed(text), "");
    for (at, token) in tokens(text) {
        let unsigned = token.strip_prefix('-').unwrap_or(token);
        if NAMED_FLOATS.iter().any(|name| unsigned.eq_ignore_ascii_case(name)) {
            strict.to_mut().replace_range(at..at + token.len(), &"1".repeat(token.len()));
        } else if begins_with_last_comma(&text[at..]) && !matches!(previous, "[" | "{") {
            strict.to_mut().replace_range(at..=at, " ");
        }
        previous = token;
    }
    strict
}

fn begins_with_last_comma(text: &str) -> bool {
    text.strip_prefix(',').is_some_and(|it| it.trim_start_matches(SPACES).starts_with([']', '}']))
}

/// Each string, word and mark of any text, with its place.
fn tokens(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let mut rest = text;
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(SPACES);
        let mut is_escaped = true;
        let closes = |byte: u8| {
            let was_escaped = is_escaped;
            is_escaped = byte == b'\\' && !was_escaped;
            byte == b'"' && !was_escaped
        };
        let length = match rest.as_bytes().first()? {
            b'"' => rest.bytes().position(closes).map(|end| end + 1),
            _ => rest.bytes().position(|it| b"[]{},:\" \t\n\r".contains(&it)).map(|end| end.max(1)),
        };
        let (at, token) = (text.len() - rest.len(), &rest[..length.unwrap_or(rest.len())]);
        rest = &rest[token.len()..];
        Some((at, token))
    })
}

#[derive(Default)]
struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
