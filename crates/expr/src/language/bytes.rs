//! Bytes as text, in which `\x41` is one byte. Arrow's casts take the one for the other's UTF-8.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use ledgerline_data::conform::cast;
use ledgerline_data::uuids;

use super::casts::{change_within, within};
use super::kernel::Kernel;
use super::uuids::refuse_as_bytes;

/// Readies a value for its cast, if that makes bytes of any text in it.
pub fn read(value: &mut Expr, from: &DataType, to: &DataType) -> Result<()> {
    if within(from, to, &reads) {
        refuse_as_bytes(value)?;
        *value = Escapes::Read(to.clone()).of([std::mem::take(value)]);
    }
    Ok(())
}

/// The same, if it makes text of any bytes.
pub fn spell(value: &mut Expr, from: &DataType, to: &DataType) {
    if within(from, to, &spells) {
        *value = Escapes::Spelt(to.clone()).of([std::mem::take(value)]);
    }
}

/// Makes text of all the bytes within a value.
pub fn spell_all(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    let kind = value.get_type(schema)?;
    if within(&kind, &kind, &is_bytes) {
        *value = Escapes::AllSpelt.of([std::mem::take(value)]);
    }
    Ok(())
}

fn is_bytes(kind: &DataType, _: &DataType) -> bool {
    kind.is_binary()
}

pub fn reads(from: &DataType, to: &DataType) -> bool {
    from.is_string() && to.is_binary() && *to != uuids::BYTES
}

fn spells(from: &DataType, to: &DataType) -> bool {
    from.is_binary() && to.is_string()
}

/// A type is the one that the whole value is cast to.
#[derive(Debug, PartialEq, Eq, Hash)]
pub enum Escapes {
    Read(DataType),
    Spelt(DataType),
    AllSpelt,
}

impl Kernel for Escapes {
    const NAME: &str = "escapes";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        match self {
            Self::Read(to) => change_within(&arguments[0], to, reads, &unescaped),
            Self::Spelt(to) => change_within(&arguments[0], to, spells, &spelt),
            Self::AllSpelt => all_spelt(&arguments[0]),
        }
    }
}

fn unescaped(texts: &ArrayRef) -> Result<ArrayRef> {
    let texts = cast(texts, &DataType::Binary)?;
    Ok(Arc::new(BinaryArray::from_iter(texts.as_binary::<i32>().iter().map(|it| it.map(bytes)))))
}

pub fn all_spelt(values: &ArrayRef) -> Result<ArrayRef> {
    change_within(values, values.data_type(), is_bytes, &spelt)
}

fn spelt(bytes: &ArrayRef) -> Result<ArrayRef> {
    if *bytes.data_type() == uuids::BYTES {
        return Ok(uuids::to_texts(bytes)?);
    }
    let bytes = cast(bytes, &DataType::Binary)?;
    Ok(Arc::new(StringArray::from_iter(bytes.as_binary::<i32>().iter().map(|it| it.map(text)))))
}

/// What is no escape stands for its UTF-8.
pub fn bytes(mut text: &[u8]) -> Vec<u8> {
    let (digit, mut bytes) = (|it: &u8| char::from(*it).to_digit(16), Vec::new());
    loop {
        let (byte, rest) = match text {
            [b'\\', b'x', high, low, rest @ ..]
                if let Some((high, low)) = digit(high).zip(digit(low)) =>
            {
                ((high * 16 + low) as u8, rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return bytes,
        };
        bytes.push(byte);
        text = rest;
    }
}

fn text(bytes: &[u8]) -> String {
    let mut text = String::new();
    for &byte in bytes {
        match byte {
            b' '..=b'~' if !br#"\'""#.contains(&byte) => text.push(byte.into()),
            _ => text.push_str(&format!(r"\x{byte:02X}")),
        }
    }
    text
}
