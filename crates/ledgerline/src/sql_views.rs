//! SQL views: queries that have names. This crate keeps them, and does not read their SQL.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::{Change, Named};
use ledgerline_log::View;

use crate::{
    Definition, Error, Lake, Operation, Result, Snapshot, SqlView, TableId, Target, ViewVersion,
    invalid,
};

/// A view's definition is in every checkpoint of its log, and is fetched by each query of it.
const MOST_SQL_BYTES: usize = 4 << 20;

/// A view as it was read. To change it, edit `view` or `properties` and [save](Lake::save_view) it.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedView {
    /// The name that it was opened by.
    pub name: String,
    /// Its identity, which outlives its name.
    pub id: TableId,
    /// Rises by one each time that it is saved.
    pub revision: u32,
    /// Its versions.
    pub view: SqlView,
    /// Free-form settings.
    pub properties: BTreeMap<String, String>,
}

impl NamedView {
    /// The view that a log holds. Fails if that is a table's.
    pub fn of(name: &str, log: &View) -> Result<Self> {
        let Definition { revision, view, properties, .. } = Definition::clone(&log.definition);
        let id = Named::by_definition(log.table, &log.definition).view(name)?;
        let view = view.map(Arc::unwrap_or_clone).ok_or_else(|| missing(name))?;
        Ok(Self { name: name.to_owned(), id, revision, view, properties })
    }

    /// The version in force.
    pub fn current(&self) -> Result<&ViewVersion> {
        let lacks_it = || invalid(format!("the view {:?} lacks its current version", self.name));
        self.view.current().ok_or_else(lacks_it)
    }

    fn definition(&self) -> Result<Definition> {
        self.current()?;
        let queries = self.view.versions.iter().flat_map(|version| &version.sql);
        if queries.map(|it| it.sql.len()).sum::<usize>() > MOST_SQL_BYTES {
            return Err(invalid(format!(
                "a view's versions may have {MOST_SQL_BYTES} bytes of SQL"
            )));
        }
        Ok(Definition {
            revision: self.revision,
            view: Some(Arc::new(self.view.clone())),
            properties: self.properties.clone(),
            ..Definition::default()
        })
    }
}

fn missing(name: &str) -> Error {
    Error::NotFound(format!("there is no view named {name:?}"))
}

impl Lake {
    /// Creates a view. No table or view may have its name.
    pub async fn create_view(
        &self,
        name: &str,
        view: SqlView,
        properties: BTreeMap<String, String>,
    ) -> Result<NamedView> {
        let new =
            NamedView { name: name.to_owned(), id: TableId(0), revision: 0, view, properties };
        let saved = self.writer().create_table(name, new.definition()?).await?;
        Ok(NamedView { id: saved.id.table, ..new })
    }

    /// The view that has this name now.
    pub async fn sql_view(&self, name: &str) -> Result<NamedView> {
        match self.logs().view_named(name, Target::Latest).await {
            Err(Error::NotFound(_)) => Err(missing(name)),
            log => NamedView::of(name, &log?),
        }
    }

    /// The names of all the views.
    pub async fn sql_views(&self) -> Result<Vec<String>> {
        let head = self.logs().lake().refresh().await?;
        let catalog = &head.state.catalog;
        let views = catalog.names.iter().filter(|(_, id)| catalog.views.contains(*id));
        Ok(views.map(|(name, _)| name.clone()).collect())
    }

    /// Saves an edited view as its next revision. It conflicts if another has been saved meanwhile.
    pub async fn save_view(&self, edited: NamedView) -> Result<NamedView> {
        let next = NamedView { revision: edited.revision.saturating_add(1), ..edited };
        let definition = Some(Arc::new(next.definition()?));
        let change = Change { operation: Operation::Alter, definition, ..Change::default() };
        self.table_by_id(next.id, &next.name).commit_change(change, None).await.map(|_| next)
    }

    /// Renames a view.
    pub async fn rename_view(&self, from: &str, to: &str) -> Result<()> {
        self.writer().rename(self.sql_view(from).await?.id, from, to).await
    }

    /// Drops a view. Reads of earlier times still find it, until its retention is over.
    pub async fn drop_view(&self, name: &str) -> Result<()> {
        self.writer().drop_named(self.sql_view(name).await?.id, name).await
    }
}

impl Snapshot {
    /// One of its SQL views.
    pub fn sql_view(&self, name: &str) -> Result<NamedView> {
        NamedView::of(name, self.views.get(name).ok_or_else(|| missing(name))?)
    }

    /// Its SQL views, by name.
    pub fn sql_views(&self) -> Result<Vec<NamedView>> {
        self.views.iter().map(|(name, log)| NamedView::of(name, log)).collect()
    }
}
