//! Which columns a JSON file has, and how they nest.
//!
//! Arrow's own inference sorts them by name, takes no array of rows, and names no line in its errors.

use std::collections::HashMap;
use std::fmt;
use std::io::BufReader;

use arrow::datatypes::{DataType, Field, Fields};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use super::source::{Text, cut_short};

/// What the values in one place have been so far.
#[derive(Default)]
enum Look {
    #[default]
    Null,
    Plain(DataType),
    List(Box<Look>),
    Object(Members),
}

/// Each with its place in the order of first appearance.
#[derive(Default)]
struct Members(HashMap<String, (usize, Look)>);

/// Every number is given as a float, and values of several kinds as text.
pub fn columns(text: Text) -> Result<Fields, String> {
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(text));
    let mut columns = Members::default();
    let error = loop {
        match json.end() {
            Ok(()) => return Ok(columns.fields()),
            Err(error) if error.is_io() => break error,
            Err(_) if let Err(error) = columns.deserialize(&mut json) => break error,
            Err(_) => {}
        }
    };
    let line = error.line();
    Err(if error.is_io() {
        cut_short(&error.into(), line)
    } else {
        format!("in its JSON, {error}")
    })
}

impl Members {
    fn fields(&self) -> Fields {
        let mut members = Vec::from_iter(&self.0);
        members.sort_by_key(|(_, (place, _))| place);
        members.into_iter().map(|(name, (_, look))| Field::new(name, look.kind(), true)).collect()
    }
}

impl Look {
    fn kind(&self) -> DataType {
        match self {
            Self::Null => DataType::Null,
            Self::Plain(kind) => kind.clone(),
            Self::List(item) => DataType::new_list(item.kind(), true),
            Self::Object(members) => DataType::Struct(members.fields()),
        }
    }

    fn see_plain<E: Error>(&mut self, kind: DataType) -> Result<(), E> {
        *self = match self {
            Self::Plain(known) if *known != kind => Self::Plain(DataType::Utf8),
            Self::Null | Self::Plain(_) => Self::Plain(kind),
            _ => return Err(mixed()),
        };
        Ok(())
    }
}

fn mixed<E: Error>() -> E {
    E::custom("one column mixes arrays, objects or plain values")
}

impl<'a> DeserializeSeed<'a> for &mut Members {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'a> Visitor<'a> for &mut Members {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object for each row")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut rows: A) -> Result<(), A::Error> {
        while rows.next_element_seed(&mut *self)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<(), A::Error> {
        while let Some(name) = object.next_key()? {
            let place = self.0.len();
            object.next_value_seed(&mut self.0.entry(name).or_insert((place, Look::Null)).1)?;
        }
        Ok(())
    }
}

impl<'a> DeserializeSeed<'a> for &mut Look {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'a> Visitor<'a> for &mut Look {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E: Error>(self, _: bool) -> Result<(), E> {
        self.see_plain(DataType::Boolean)
    }

    fn visit_i64<E: Error>(self, _: i64) -> Result<(), E> {
        self.see_plain(DataType::Float64)
    }

    fn visit_u64<E: Error>(self, _: u64) -> Result<(), E> {
        self.see_plain(DataType::Float64)
    }

    fn visit_f64<E: Error>(self, _: f64) -> Result<(), E> {
        self.see_plain(DataType::Float64)
    }

    fn visit_str<E: Error>(self, _: &str) -> Result<(), E> {
        self.see_plain(DataType::Utf8)
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<(), A::Error> {
        if let Look::Null = self {
            *self = Look::List(Box::default());
        }
        let Look::List(item) = self else { return Err(mixed()) };
        while items.next_element_seed(&mut **item)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'a>>(self, object: A) -> Result<(), A::Error> {
        if let Look::Null = self {
            *self = Look::Object(Members::default());
        }
        let Look::Object(members) = self else { return Err(mixed()) };
        members.visit_map(object)
    }
}
