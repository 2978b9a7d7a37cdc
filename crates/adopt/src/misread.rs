//! Refuses the files in which a table would find other values than their source does. No I/O.
//!
//! An earlier release took some such files. To refuse one that the table has already would mend
//! nothing and stop it from catching up, so that gives a warning.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use ledgerline::{Definition, Result};
use ledgerline_data::adopted::Times;
use ledgerline_data::evolve::all_fields;
use ledgerline_format::{ColumnId, DataFile, Type};

use crate::inspect::Inspected;
use crate::inventory::misfit;
use crate::sync::Before;

/// Fails at a new file that would be misread. Gives a warning if the table has any already.
pub fn judge(before: &Before, table: &Definition, files: &[Inspected]) -> Result<Option<String>> {
    let content = |file: &DataFile| (file.bytes, file.seal.as_ref().map(|it| it.checksums));
    let had: HashMap<_, _> = before.files().map(|it| (&it.location, content(it))).collect();
    let is_old = |it: &&Inspected| had.get(&it.file.location) == Some(&content(&it.file));
    let (old, new): (Vec<_>, Vec<_>) = files.iter().partition(is_old);
    let mut columns = TimeColumns::of(table, files, &old);
    let mut fault = |it: &Inspected| {
        let clash = columns.clash(&it.times);
        Some((it.uri.clone(), it.fault.clone().or(clash)?))
    };
    let known = Vec::from_iter(old.into_iter().filter_map(&mut fault));
    if let Some((uri, why)) = new.into_iter().find_map(fault) {
        return Err(misfit(&uri, why));
    }
    Ok(known.first().map(|(uri, why)| {
        let count = known.len();
        format!("the table misreads {count} of the files that it had already, such as {uri}: {why}")
    }))
}

/// The name of each field of timestamps, and what they mean as far as is known.
struct TimeColumns(BTreeMap<ColumnId, (String, Times)>);

impl TimeColumns {
    fn of(table: &Definition, files: &[Inspected], old: &[&Inspected]) -> Self {
        let unsaid = files.iter().flat_map(|it| &it.times).filter(|(_, it)| *it == Times::Unsaid);
        let mut unsaid = BTreeSet::from_iter(unsaid.map(|(id, _)| *id));
        // Instants came in beside 96-bit times, whose files may have gone since.
        let had = |times: Times| {
            let alike = old.iter().flat_map(|it| &it.times).filter(|(_, it)| *it == times);
            BTreeSet::from_iter(alike.map(|(id, _)| *id))
        };
        unsaid.extend(&had(Times::Instants) - &had(Times::Local));
        let columns = all_fields(&table.fields).into_iter().filter_map(|field| {
            let times = match field.kind {
                Type::Timestamp { zone: Some(_), .. } => Times::Instants,
                // It may have no zone only because its first file had 96-bit times.
                Type::Timestamp { .. } if unsaid.contains(&field.id) => Times::Unsaid,
                Type::Timestamp { .. } => Times::Local,
                _ => return None,
            };
            Some((field.id, (field.name, times)))
        });
        Self(columns.collect())
    }

    /// Takes in a file's times, and says why if they mean something else than those before them.
    fn clash(&mut self, file: &[(ColumnId, Times)]) -> Option<String> {
        file.iter().filter(|(_, times)| *times != Times::Unsaid).find_map(|(id, times)| {
            let (name, known) = self.0.get_mut(id)?;
            if *known == Times::Unsaid {
                *known = *times;
            }
            let (its, theirs) = if *times == Times::Local { ("no", "one") } else { ("a", "none") };
            (known != times).then(|| {
                format!(
                    "its times in {name:?} have {its} zone, and the column's others have {theirs}"
                )
            })
        })
    }
}
