//! The columns whose values go or come with no change of a row to tell of it.
//!
//! A reader of changes knows columns by their names. What it keeps under a name is wrong once that
//! column is dropped, once it is brought back, and once the name means another.

use ledgerline_data::evolve::{all_fields, children};
use ledgerline_format::{ColumnId, Definition, Field};

/// A name that does not mean what it did.
#[derive(Clone, Debug)]
pub(crate) struct ColumnChange {
    /// A column's name, and then those of the fields within it.
    path: Vec<String>,
    /// Whether a column has merely left this name for another, or taken it as its first holder.
    is_rename: bool,
}

impl ColumnChange {
    /// All those from one definition to a later one.
    pub fn between(before: &Definition, next: &Definition) -> Vec<Self> {
        let mut comparison = Comparison { before, next, found: Vec::new() };
        comparison.members(0, &[], &before.fields, &next.fields);
        comparison.found
    }

    /// The columns that may have been dropped in the last so many revisions, and those that have
    /// lost a field. It needs no earlier definition.
    pub fn recent_drops(definition: &Definition, revisions: u64) -> Vec<Self> {
        let first = u64::from(definition.revision).saturating_sub(revisions);
        let has = |fields: &[Field], id| all_fields(fields).iter().any(|field| field.id == id);
        let former = definition.former_names.iter().filter(|it| u64::from(it.until) > first);
        let drops = former.filter(|it| !has(&definition.fields, it.id)).filter_map(|it| {
            let holds_it = |column: &&Field| has(std::slice::from_ref(column), it.parent);
            let holder = definition.fields.iter().find(holds_it).map(|column| &column.name);
            let name = if it.parent == 0 { &it.name } else { holder? };
            Some(Self { path: vec![name.clone()], is_rename: false })
        });
        drops.collect()
    }

    /// Whether it matters to a subscriber that is given the `listed` columns, or else all.
    ///
    /// A rename takes a column out of a list, or puts one in whose earlier values were not given.
    pub fn stops(&self, listed: Option<&[String]>) -> bool {
        match listed {
            Some(listed) => self.lies_in(listed) && (!self.is_rename || self.path.len() == 1),
            None => !self.is_rename,
        }
    }

    pub fn lies_in(&self, columns: &[String]) -> bool {
        columns.contains(&self.path[0])
    }

    pub fn name(&self) -> String {
        self.path.join(".")
    }
}

struct Comparison<'a> {
    before: &'a Definition,
    next: &'a Definition,
    found: Vec<ColumnChange>,
}

impl Comparison<'_> {
    /// Compares the fields of `parent`, which is 0 for the columns.
    fn members(&mut self, parent: ColumnId, within: &[String], old: &[Field], new: &[Field]) {
        let path = |field: &Field| [within, std::slice::from_ref(&field.name)].concat();
        for field in old.iter().filter(|old| new.iter().all(|it| it.name != old.name)) {
            let is_rename = new.iter().any(|it| it.id == field.id);
            self.found.push(ColumnChange { path: path(field), is_rename });
        }
        for field in new {
            let same = old.iter().find(|it| it.id == field.id);
            if same.is_none_or(|it| it.name != field.name) {
                let is_back = same.is_none() && field.id < self.before.next_column;
                let is_reused = old.iter().any(|it| it.name == field.name)
                    || self.has_been_anothers(parent, field);
                if is_back || is_reused || same.is_some() {
                    let is_rename = !is_back && !is_reused;
                    self.found.push(ColumnChange { path: path(field), is_rename });
                }
            }
            if let Some(same) = same {
                self.members(field.id, &path(field), &children(&same.kind), &children(&field.kind));
            }
        }
    }

    fn has_been_anothers(&self, parent: ColumnId, field: &Field) -> bool {
        let mut others = self.next.former_names.iter().filter(|former| former.id != field.id);
        others.any(|former| former.parent == parent && former.name == field.name)
    }
}
