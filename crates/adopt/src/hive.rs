//! A folder of Parquet files, in subfolders such as `day=2027-01-01`.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DataType, Field as ArrowField, Fields};
use itertools::Itertools;
use ledgerline::{Definition, Error, Result};
use ledgerline_data::adopted::{Outline, parse_value};
use ledgerline_data::extension::json_as_text;
use ledgerline_data::foreign::{are_alike, merge_as_spelt};
use ledgerline_data::{arrow_type, evolve, from_text, leaf_type, merge};
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{Field, Location, Transform, Type, Value};
use percent_encoding::percent_decode_str;

use crate::AdoptOptions;
use crate::import::sources;
use crate::inventory::{Entry, Format, Inventory, malformed, misfit, refuse, unreadable};
use crate::store::Store;
use crate::sync::Before;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
/// DuckDB up to 1.4 writes this instead.
const DUCKDB_NULL: &str = "NULL";
/// The types that a partition may get by the look of its values. Any other is text.
const GUESSED: [Type; 2] = [Type::Int64, Type::Date];

/// A column and its value, as a folder's name gives them.
type Level = (String, Option<String>);

/// What tells the types of partitions, besides their values.
struct Typing<'a> {
    /// By the caller.
    given: &'a Fields,
    /// The table, whose properties tell which types an earlier caller gave.
    table: Option<&'a Definition>,
    /// The first file's own columns.
    stored: Fields,
    /// The paths of the files that the table has already.
    had: Vec<Vec<Level>>,
}

/// Its fields are only the table's, the first file's and the partitions. [`grown`] adds the others.
pub async fn read(
    store: Store<'_>,
    place: &str,
    options: &AdoptOptions,
    before: &Before,
) -> Result<Inventory> {
    let folder = sources::files_under(store.0, place, options.trust_listing).await?;
    let entry = |it: sources::Found| Entry { uri: it.uri, bytes: it.bytes, ..Entry::default() };
    let mut files = Vec::from_iter(folder.files.into_iter().map(entry));
    let (mut columns, mut stored) =
        (before.definition().cloned().unwrap_or_default(), Fields::empty());
    if let Some(first) = files.first() {
        stored = typed_fields(&store.outline(&first.uri, first.bytes).await?);
        merge_as_spelt(&mut columns, &stored).map_err(|why| misfit(&first.uri, why))?;
    }
    let had = before.files().filter_map(|file| match &file.location {
        Location::Imported(uri) if uri.starts_with(&folder.uri) => Some(levels(&folder.uri, uri)),
        _ => None,
    });
    let typing = Typing {
        given: &options.partition_types,
        table: before.definition(),
        stored,
        had: had.try_collect()?,
    };
    let partitions = add_partitions(&folder.uri, &mut files, &mut columns, &typing)?;
    if partitions.is_empty() {
        refuse_stray_subfolders(&folder.uri, &files, before)?;
    }
    let is_telling =
        |path: &&String| !path.rsplit('/').next().is_some_and(|it| it.starts_with(['_', '.']));
    let warning = |path| format!("hidden, empty and text files were left out, such as {path}");
    Ok(Inventory {
        format: Format::Hive,
        source: folder.uri.clone(),
        root: folder.uri,
        stored: by_name(&columns.fields),
        fields: columns.fields,
        partitions: partitions.iter().map(|field| (field.id, Transform::Identity)).collect(),
        notes: typing.given.iter().map(|it| (stated(it.name()), "stated".to_owned())).collect(),
        files,
        warnings: Vec::from_iter(folder.left_out.iter().find(is_telling).map(warning)),
        ..Inventory::default()
    })
}

/// Spark reads only the files that lie right in a folder with no partitions, and other engines all.
fn refuse_stray_subfolders(root: &str, files: &[Entry], before: &Before) -> Result<()> {
    let is_deep =
        |uri: &str| uri.strip_prefix(root).is_some_and(|it| it.trim_matches('/').contains('/'));
    let has_taken_some =
        before.files().any(|it| matches!(&it.location, Location::Imported(uri) if is_deep(uri)));
    match files.iter().find(|it| is_deep(&it.uri)) {
        Some(deep) if !has_taken_some && !files.iter().all(|it| is_deep(&it.uri)) => {
            Err(Error::InvalidInput(format!(
                "nothing was adopted: {} lies in a subfolder that is no partition, which Spark \
                 passes over. Move that away, or import the folder to take all its files",
                deep.uri
            )))
        }
        _ => Ok(()),
    }
}

/// What an import checks of a file, as far as no table's metadata vouches for it.
pub async fn check(uri: &str, outline: &Outline) -> Result<()> {
    sources::refuse_iceberg(uri, outline.schema())?;
    match outline.would_be_rounded().await.map_err(unreadable)? {
        true => {
            Err(refuse(format!("the 96-bit times of {uri}, which would lose their nanoseconds")))
        }
        false => Ok(()),
    }
}

/// The same revision, with any fields that only this file has, and wide enough for its values.
pub fn grown(definition: &Definition, outline: &Outline) -> Result<Definition> {
    evolve::revise(definition, |next| {
        next.revision = definition.revision;
        merge_as_spelt(next, &typed_fields(outline))?;
        next.added_at.retain(|(_, revision)| *revision > 0);
        let fields = by_name(&next.fields);
        next.adoption.iter_mut().for_each(|it| Arc::make_mut(it).fields.clone_from(&fields));
        Ok(())
    })
}

/// A column of only nulls may have any type in other files.
fn typed_fields(outline: &Outline) -> Fields {
    let schema = json_as_text(outline.schema());
    schema.fields().iter().filter(|field| !field.data_type().is_null()).cloned().collect()
}

fn by_name(fields: &[Field]) -> Vec<StoredField> {
    let stored = |field: Field| StoredField { column: field.id, id: None, names: vec![field.name] };
    evolve::all_fields(fields).into_iter().map(stored).sorted_by_key(|it| it.column).collect()
}

/// Adds the columns that folders give values to, and gives each file its values. Returns those columns.
fn add_partitions(
    root: &str,
    files: &mut [Entry],
    columns: &mut Definition,
    Typing { given: types, table, stored, had }: &Typing<'_>,
) -> Result<Vec<Field>> {
    let paths: Vec<_> = files.iter().map(|entry| levels(root, &entry.uri)).try_collect()?;
    let names = |path: &[Level]| Vec::from_iter(path.iter().map(|(name, _)| name.clone()));
    let first = paths.first().map(|path| names(path)).unwrap_or_default();
    if let Some(at) = paths.iter().position(|path| names(path) != first) {
        let (one, other) = (&files[0].uri, &files[at].uri);
        return Err(refuse(format!("folders with different partitions, as of {one} and {other}")));
    }
    if let Some(name) = types.iter().map(|it| it.name()).find(|name| !first.contains(name)) {
        return Err(Error::InvalidInput(format!(
            "there is no partition {name:?} to give a type to"
        )));
    }
    let mut fields = Vec::new();
    for (level, name) in first.iter().enumerate() {
        let texts = || paths.iter().map(|path| path[level].1.as_deref());
        // Hive writes the names of its folders in lower case.
        let find = |within: &Definition| {
            let alike = within.fields.iter().filter(|it| are_alike(&it.name, name));
            alike.min_by_key(|field| field.name != *name).cloned()
        };
        let given = types.find(name).map(|(_, it)| it.data_type());
        if find(columns).is_none() {
            let kind = given.cloned().map_or_else(|| guess(name, &texts_of(&paths, name)), Ok)?;
            merge(columns, &vec![ArrowField::new(name, kind, true)].into())?;
        }
        let field = find(columns).filter(|field| !fields.contains(field));
        let field =
            field.ok_or_else(|| refuse(format!("the partition {name:?} twice in one path")))?;
        if given.is_some_and(|given| leaf_type(given).as_ref() != Some(&field.kind)) {
            let kind = arrow_type(&field.kind);
            return Err(Error::InvalidInput(format!("the partition {name:?} is {kind} already")));
        }
        let was_given = table.is_some_and(|it| it.properties.contains_key(&stated(name)));
        if given.is_none() && !was_given && stored.find(&field.name).is_none() {
            check_guess(&field, &texts_of(had, name), &texts_of(&paths, name))?;
        }
        if given.is_none() && GUESSED.contains(&field.kind) {
            check_apart(&field, &texts_of(&paths, name))?;
        }
        for (entry, text) in files.iter_mut().zip(texts()) {
            let value = text.map(|text| value_of(text, &field, &entry.uri)).transpose()?;
            entry.partitions.push(((field.id, Transform::Identity), value));
        }
        fields.push(field);
    }
    Ok(fields)
}

/// The property which notes that a partition's type was not guessed.
fn stated(partition: &str) -> String {
    format!("adopted-type.{partition}")
}

/// The partitions in a file's path: those under the root, and those with which the root ends.
fn levels(root: &str, uri: &str) -> Result<Vec<Level>> {
    let decoded = |text| {
        let text = percent_decode_str(text).decode_utf8().map_err(|error| malformed(uri, error));
        text.map(String::from)
    };
    let level = |(name, value)| Ok((decoded(name)?, Some(decoded(value)?).filter(|it| it != NULL)));
    sources::partitions(root, uri, |_| false).into_iter().rev().map(level).collect()
}

/// Fails if the type would round the text or cut it.
fn value_of(text: &str, field: &Field, uri: &str) -> Result<Value> {
    let (name, kind) = (&field.name, arrow_type(&field.kind));
    let texts: ArrayRef = Arc::new(StringArray::from(vec![text]));
    let is_exact = kind.is_binary() || from_text(&texts, &kind).is_ok();
    parse_value(text, &field.kind).filter(|_| is_exact).ok_or_else(|| {
        malformed(uri, format!("{text:?} is no {kind}: give the partition {name:?} another type"))
    })
}

/// Whether a type is one that is guessed, and would spell this value the same again.
fn spells(kind: &Type, text: &str) -> bool {
    match kind {
        Type::Int64 => text.parse::<i64>().is_ok_and(|it| it.to_string() == text),
        Type::Date => {
            text.split('-').map(str::len).eq([4, 2, 2]) && parse_value(text, kind).is_some()
        }
        _ => false,
    }
}

/// A number or a date only if every value would be spelt the same again, so `007` stays text.
fn guess(name: &str, texts: &BTreeSet<&str>) -> Result<DataType> {
    let values = || texts.iter().filter(|text| **text != DUCKDB_NULL);
    let fits = |kind: &&Type| values().next().is_some() && values().all(|it| spells(kind, it));
    match GUESSED.iter().find(fits) {
        Some(_) if texts.contains(DUCKDB_NULL) => Err(refuse(format!(
            "the folders {name}={DUCKDB_NULL}, which may mean null or that text: rename them to \
             {name}={NULL}, or state that the partition is text"
        ))),
        kind => Ok(kind.map_or(DataType::Utf8, arrow_type)),
    }
}

/// Fails if a partition's type is what the texts that it `had` suggest, and would change one that it has now.
fn check_guess(field: &Field, had: &BTreeSet<&str>, texts: &BTreeSet<&str>) -> Result<()> {
    let Field { name, kind, .. } = field;
    let is_guess = GUESSED.contains(kind) && had.iter().all(|text| spells(kind, text));
    match texts.iter().find(|text| is_guess && !spells(kind, text)) {
        Some(text) => Err(refuse(format!(
            "{text:?} as it is written into the partition {name:?}, which is {}: adopt the folder \
             under another name, or state that type in partition_types",
            arrow_type(kind)
        ))),
        None => Ok(()),
    }
}

/// Fails if a partition's type would make one value of two folders' names.
fn check_apart(Field { name, kind, .. }: &Field, texts: &BTreeSet<&str>) -> Result<()> {
    let value = |text: &&&str| parse_value(text, kind).map(|it| format!("{it:?}"));
    match texts.iter().filter(|text| value(text).is_some()).duplicates_by(value).next() {
        Some(text) => Err(refuse(format!(
            "{text:?} in two spellings in the partition {name:?}: state its type in partition_types"
        ))),
        None => Ok(()),
    }
}

/// The values that some paths give a partition, without null.
fn texts_of<'a>(paths: &'a [Vec<Level>], name: &str) -> BTreeSet<&'a str> {
    let levels = paths.iter().flatten().filter(|(own, _)| are_alike(own, name));
    levels.filter_map(|(_, text)| text.as_deref()).collect()
}
