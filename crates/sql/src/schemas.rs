//! `CREATE SCHEMA` and `DROP SCHEMA`. A schema also exists while any table's name begins with it.

use ledgerline::{Error, Lake, Result};
use ledgerline_format::{Action, LogId, NamespaceEdit, Refusal};

use crate::invalid;
use crate::names::DEFAULT_SCHEMA;

#[derive(Debug)]
pub struct SchemaChange {
    pub name: String,
    pub should_exist: bool,
    /// Whether it said `IF EXISTS` or `IF NOT EXISTS`.
    pub is_lenient: bool,
}

impl SchemaChange {
    pub async fn run(self, lake: &Lake) -> Result<()> {
        let Self { name, should_exist, is_lenient } = self;
        ledgerline_log::check_name(&name)?;
        loop {
            let (head, prefix) = (lake.logs().lake().refresh().await?, format!("{name}."));
            let catalog = &head.state.catalog;
            let mut names = catalog.names.keys().chain(catalog.namespaces.keys());
            let is_in_use = name == DEFAULT_SCHEMA || names.any(|it| it.starts_with(&prefix));
            let from = catalog.namespaces.get(&name).cloned();
            match (should_exist, is_in_use || from.is_some()) {
                (true, true) | (false, false) if is_lenient => return Ok(()),
                (true, true) => {
                    return Err(Error::AlreadyExists(format!("the schema {name:?} exists")));
                }
                (false, false) => {
                    return Err(Error::NotFound(format!("there is no schema {name:?}")));
                }
                (false, true) if is_in_use => {
                    return Err(invalid(format!("the schema {name:?} is in use")));
                }
                _ => {}
            }
            let edit =
                NamespaceEdit { name: name.clone(), from, to: should_exist.then(Default::default) };
            match lake.writer().commit_record(LogId::Lake, Action::Namespace(edit)).await? {
                Err(Refusal::Outrun) => {}
                outcome => return outcome.map_err(invalid),
            }
        }
    }
}
