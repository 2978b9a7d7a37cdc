//! The records of an Avro file. A member of the wrong type fails, and does not pass for absent. No I/O.

use std::error::Error;
use std::io::{Cursor, Read};

use apache_avro::Schema;
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::types::Value as Avro;
use apache_avro::writer::datum::GenericDatumWriter;
use ledgerline::Result;
use serde_json::Value as Json;

use crate::inventory::malformed;

const MAGIC: &[u8] = b"Obj\x01";

pub fn records<'a>(uri: &'a str, bytes: &'a [u8]) -> Result<impl Iterator<Item = Result<Avro>>> {
    let file = with_plain_names(bytes).map_err(|error| malformed(uri, error))?;
    let reader = apache_avro::Reader::new(file).map_err(|error| malformed(uri, error))?;
    Ok(reader.map(move |record| record.map_err(|error| malformed(uri, error))))
}

/// Iceberg's writers leave letters beyond ASCII in a partition's name, and the library refuses those.
fn with_plain_names(file: &[u8]) -> Result<impl Read, Box<dyn Error>> {
    let mut rest = file.strip_prefix(MAGIC).ok_or("it is no Avro file")?;
    let of_header = Schema::map(Schema::Bytes).build();
    let mut header = GenericDatumReader::builder(&of_header).build()?.read_value(&mut rest)?;
    if let Avro::Map(entries) = &mut header
        && let Some(Avro::Bytes(text)) = entries.get_mut("avro.schema")
        && let mut schema = serde_json::from_slice(text)?
    {
        escape_names(&mut schema);
        *text = serde_json::to_vec(&schema)?;
    }
    let header = GenericDatumWriter::builder(&of_header).build()?.write_value_to_vec(header)?;
    Ok(MAGIC.chain(Cursor::new(header)).chain(rest))
}

fn escape_names(schema: &mut Json) {
    let escape = |c: char| if c.is_ascii() { c.into() } else { format!("_x{:X}", u32::from(c)) };
    match schema {
        Json::String(text) if !text.is_ascii() => *text = text.chars().map(escape).collect(),
        Json::Array(parts) => parts.iter_mut().for_each(escape_names),
        Json::Object(parts) => parts.values_mut().for_each(escape_names),
        _ => {}
    }
}

/// A record, and the URI of its file.
#[derive(Clone, Copy)]
pub struct Record<'a>(pub &'a str, pub &'a Avro);

impl<'a> Record<'a> {
    /// Null if the record lacks it.
    pub fn member(self, name: &str) -> &'a Avro {
        let Avro::Record(members) = self.1 else { return &Avro::Null };
        match members.iter().find(|(member, _)| member == name) {
            Some((_, Avro::Union(_, value))) => value,
            Some((_, value)) => value,
            None => &Avro::Null,
        }
    }

    pub fn optional<T: TryFrom<i64>>(self, name: &str) -> Result<Option<T>> {
        (*self.member(name) != Avro::Null).then(|| self.number(name)).transpose()
    }

    pub fn number<T: TryFrom<i64>>(self, name: &str) -> Result<T> {
        let number = match *self.member(name) {
            Avro::Int(int) => i64::from(int).try_into().ok(),
            Avro::Long(long) => long.try_into().ok(),
            _ => None,
        };
        number.ok_or_else(|| self.unreadable(name))
    }

    pub fn text(self, name: &str) -> Result<&'a str> {
        match self.member(name) {
            Avro::String(text) => Ok(text),
            _ => Err(self.unreadable(name)),
        }
    }

    pub fn unreadable(self, name: &str) -> ledgerline::Error {
        malformed(self.0, format!("its {name} is missing, or is not what Iceberg specifies"))
    }
}
