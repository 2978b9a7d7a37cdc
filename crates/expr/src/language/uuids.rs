//! Text that meets a UUID, or other bytes of a fixed length.
//!
//! DataFusion loses the mark of a UUID in most operations, and earlier releases stored none. So
//! every value of the type "16 bytes" is read from and spelt as the text of a UUID.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, cast, lit};
use ledgerline_data::conform::item_of;
use ledgerline_data::uuids::{BYTES, from_texts, is_uuid, parse};

use super::bytes;
use super::casts::{change_within, within};
use super::in_place::uncast;
use super::json::origins;
use super::kernel::Kernel;
use super::once::NullIf;

/// What becomes of text that is no UUID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Otherwise {
    Fail,
    Null,
    /// Its own bytes, if they are 16, and otherwise it fails.
    Bytes,
}

/// Whether a type has 16 bytes in it, at any depth.
pub fn may_hold_uuids(kind: &DataType) -> bool {
    within(kind, kind, &|part, _| *part == BYTES)
}

/// How text is read beside these values. Only a column shows that its 16 bytes are no UUID.
pub fn beside(peers: &[(&mut Expr, &DFSchema)]) -> Otherwise {
    let is_plain = |(peer, schema): &(&mut Expr, &DFSchema)| {
        let column = peer.try_as_col().and_then(|it| schema.qualified_field_from_column(it).ok());
        column.is_some_and(|(_, field)| *field.data_type() == BYTES && !is_uuid(field))
    };
    if peers.iter().any(is_plain) { Otherwise::Bytes } else { Otherwise::Fail }
}

/// Readies a value for its cast, if that makes a UUID of any text in it. A constant is read at
/// once, so that a bad one fails whatever rows there are.
pub fn read(value: &mut Expr, from: &DataType, to: &DataType, otherwise: Otherwise) -> Result<()> {
    if within(from, to, &reads) {
        let read = Read { to: to.clone(), otherwise };
        *value = match value.as_literal() {
            Some(text) => lit(ScalarValue::try_from_array(&read.run(&[text.to_array()?])?, 0)?),
            None => read.of([std::mem::take(value)]),
        };
    }
    Ok(())
}

fn reads(from: &DataType, to: &DataType) -> bool {
    from.is_string() && *to == BYTES
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Read {
    /// The type that the whole value is cast to.
    to: DataType,
    otherwise: Otherwise,
}

impl Kernel for Read {
    const NAME: &str = "uuids";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let read = |text: &[u8]| match (parse(text), self.otherwise) {
            (Err(_), Otherwise::Null) => Ok(None),
            (Err(error), Otherwise::Bytes) => {
                bytes::bytes(text).try_into().map(Some).or(Err(error))
            }
            (parsed, _) => parsed.map(Some),
        };
        change_within(&arguments[0], &self.to, reads, &|texts| Ok(from_texts(texts, read)?))
    }
}

/// Whether the planner must bring a function's arguments, or their items, to one type.
pub fn unites_arguments(function: &str) -> bool {
    matches!(function, "coalesce" | "nvl" | "greatest" | "least" | "make_array")
        || function.starts_with("array_") && !matches!(function, "array_sort" | "array_to_string")
}

/// For such arguments, before they are settled: casts text, or lists of it, that is beside UUIDs.
pub fn cast_texts(values: &mut [Expr], schema: &DFSchema) {
    fn as_uuids(kind: &DataType, is_leaf: fn(&DataType) -> bool) -> Option<DataType> {
        match item_of(kind) {
            Some(item) => Some(DataType::new_list(as_uuids(item.data_type(), is_leaf)?, true)),
            None => is_leaf(kind).then_some(BYTES),
        }
    }
    let kinds =
        Vec::from_iter(values.iter().map(|it| it.get_type(schema).unwrap_or(DataType::Null)));
    if kinds.iter().any(|kind| as_uuids(kind, |leaf| *leaf == BYTES).is_some()) {
        for (value, kind) in values.iter_mut().zip(&kinds) {
            if let Some(to) = as_uuids(kind, DataType::is_string) {
                *value = cast(std::mem::take(value), to);
            }
        }
    }
}

/// For a comparison that is being planned: the planner finds no common type for text and a UUID.
pub fn read_sides(left: &mut Expr, right: &mut Expr, schema: &DFSchema) -> Result<()> {
    let (Ok(one), Ok(other)) = (left.get_type(schema), right.get_type(schema)) else {
        return Ok(());
    };
    let otherwise = beside(&[(left, schema), (right, schema)]);
    read(left, &one, &other, otherwise)?;
    read(right, &other, &one, otherwise)
}

/// Marks the text of a parameter that was given as a UUID, until its statement is settled.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct UuidText;

impl Kernel for UuidText {
    const NAME: &str = "uuid_text";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(arguments[0].clone())
    }

    fn plainer(&self, arguments: &[Expr]) -> Option<Expr> {
        arguments.first().cloned()
    }
}

impl UuidText {
    /// Whether this very operation is the mark.
    pub fn is_call(value: &Expr) -> bool {
        matches!(value, Expr::ScalarFunction(call) if call.name() == Self::NAME)
    }

    /// What a value, or any part of it, is picked from. A cast to text makes plain text.
    pub fn origins(value: &Expr) -> Vec<&Expr> {
        let parts = origins(value).into_iter().flat_map(|origin| match origin {
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
                if field.data_type().is_string() { Vec::new() } else { Self::origins(expr) }
            }
            Expr::ScalarFunction(it) if passes_on_parts(it.name()) => {
                it.args.iter().flat_map(Self::origins).collect()
            }
            _ if std::ptr::eq(uncast(origin), origin) => vec![origin],
            _ => Self::origins(uncast(origin)),
        });
        parts.collect()
    }

    /// The operand, if any, whose text a settled operation takes for plain bytes.
    pub fn taken_for_bytes<'a>(operation: &'a Expr, schema: &DFSchema) -> Option<&'a Expr> {
        let meets = |text: &'a Expr, other: &Expr| {
            let (from, to) = (text.get_type(schema).ok()?, other.get_type(schema).ok()?);
            within(&from, &to, &bytes::reads).then_some(text)
        };
        match operation {
            Expr::Cast(it) => meets(&it.expr, operation),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                (bytes::Escapes::NAME, [text]) => meets(text, operation),
                (NullIf::NAME, [one, other]) => meets(one, other).or_else(|| meets(other, one)),
                _ => None,
            },
            _ => None,
        }
    }

    /// A column of plain bytes may hold either form.
    pub fn refuse<T>() -> Result<T> {
        plan_err!("a UUID cannot meet plain bytes: give its 16 bytes or its text instead")
    }
}

/// Whether a function only builds, rearranges or takes apart structs, maps or lists.
fn passes_on_parts(function: &str) -> bool {
    matches!(function, "named_struct" | "struct" | "get_field" | "flatten")
        || function.starts_with("map")
        || function.starts_with("array") && function != "array_to_string"
}

/// Takes the marks off a value whose cast asks for text and no bytes, as in `$ids::TEXT[]`.
pub fn unmark(value: &mut Expr, from: &DataType, to: &DataType) -> Result<()> {
    if within(from, to, &|a, b| a.is_string() && b.is_string()) && !within(from, to, &bytes::reads)
    {
        let plain = std::mem::take(value).transform_up(|part| match part {
            Expr::ScalarFunction(mut call) if call.name() == UuidText::NAME => {
                Ok(Transformed::yes(call.args.remove(0)))
            }
            other => Ok(Transformed::no(other)),
        });
        *value = plain?.data;
    }
    Ok(())
}

/// Fails if a value that is to become plain bytes is such a parameter, or a list or a struct of one.
pub fn refuse_as_bytes(value: &Expr) -> Result<()> {
    let is_one = UuidText::origins(value).into_iter().any(UuidText::is_call);
    if is_one { UuidText::refuse() } else { Ok(()) }
}

/// The same for the operands of an operation, which had the types `given` before DataFusion cast them.
pub fn check_parameters(expr: &Expr, given: &[DataType], schema: &DFSchema) -> Result<()> {
    let mut given = given.iter();
    let checked = expr.apply_children(|operand| {
        let to = operand.get_type(schema)?;
        if given.next().is_some_and(|from| within(from, &to, &bytes::reads)) {
            refuse_as_bytes(operand)?;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    checked.map(drop)
}

/// Passes on a value without its mark. The two terms of a recursive query must agree on that.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Unmarked;

impl Kernel for Unmarked {
    const NAME: &str = "unmarked";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(arguments[0].clone())
    }
}

/// Refuses a cast that DataFusion has added to one of the operands `given`, if it takes the letters
/// of a text for the bytes of a UUID, or the reverse.
pub fn check_unasked(from: &DataType, to: &DataType, given: &[DataType]) -> Result<()> {
    let takes_letters = within(from, to, &|from, to| from.is_string() && to.is_binary());
    if takes_letters && given.iter().any(may_hold_uuids) || within(from, to, &|a, b| reads(b, a)) {
        return plan_err!("a UUID cannot meet text here: cast one of them, as in id::TEXT");
    }
    Ok(())
}

/// For values that are tested for equality: refuses quoted text that is too long or too short to
/// equal any of the bytes beside it.
pub fn check_lengths(peers: &[&mut Expr], schema: &DFSchema) -> Result<()> {
    let texts = peers.iter().filter_map(|peer| peer.as_literal()?.try_as_str()?);
    if texts.clone().next().is_none() {
        return Ok(());
    }
    let length = peers.iter().find_map(|peer| match peer.get_type(schema) {
        Ok(kind @ DataType::FixedSizeBinary(length)) if kind != BYTES => Some(length as usize),
        _ => None,
    });
    let Some(length) = length else { return Ok(()) };
    match texts.into_iter().find(|text| bytes::bytes(text.as_bytes()).len() != length) {
        Some(text) => {
            plan_err!("'{text:.80}' can never equal {length} bytes: write them as in X'00ff'")
        }
        None => Ok(()),
    }
}
