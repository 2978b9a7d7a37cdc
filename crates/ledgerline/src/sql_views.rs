//! Views of SQL, which share their names, snapshots and undrop with tables (R23).

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use ledgerline_data::{Shape, replace};
use ledgerline_format::feature::VIEWS;
use ledgerline_format::upgrade::Required;
use ledgerline_format::{Action, Basis, Change, LogId};
use ledgerline_log::View;

use crate::draft::premise::by_name;
use crate::{
    Definition, Error, Kind, Lake, Operation, Reason, Result, SqlView, TableId, TableOptions,
    Target, Time, Version,
};

/// Each try after the first needs another process to have changed the view within the one before.
const TRIES: usize = 16;
/// What Spark's text calls the view's columns. With another text, it would put values under other names.
const SPARK_COLUMNS: &str = "spark.query-column-names";

/// A view of SQL, at one version.
#[derive(Clone, Debug)]
pub struct NamedView {
    name: String,
    query: Arc<SqlView>,
    pub(crate) view: View,
}

impl NamedView {
    /// Gives the version back if it is a table's.
    pub(crate) fn of(name: &str, view: View) -> Result<Self, Box<View>> {
        match view.definition.view.clone() {
            Some(query) => Ok(Self { name: name.to_owned(), query, view }),
            None => Err(Box::new(view)),
        }
    }

    /// The name that it was found by.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its identity, which outlives its name.
    pub fn id(&self) -> TableId {
        self.view.table
    }

    /// Its version, which each replace raises.
    pub fn version(&self) -> Version {
        self.view.mark.version
    }

    /// The time of that version.
    pub fn timestamp(&self) -> Time {
        self.view.mark.time
    }

    /// What it selects.
    pub fn query(&self) -> &SqlView {
        &self.query
    }

    /// Its columns and settings.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.view.definition
    }

    /// The columns that its query gave when it was saved.
    pub fn schema(&self) -> SchemaRef {
        Shape::new(self.definition().clone()).schema().clone()
    }

    /// A conflict, unless its name stands for this very version at the target.
    pub(crate) async fn outdated(&self, lake: &Lake, target: Target) -> Result<Option<Error>> {
        let version = match lake.sql_view(&self.name, target).await {
            Ok(now) if (now.id(), now.version()) == (self.id(), self.version()) => return Ok(None),
            Ok(now) => now.version(),
            Err(Error::NotFound(_) | Error::Expired(_)) => self.version(),
            Err(error) => return Err(error),
        };
        Ok(Some(Error::conflict(&self.name, version, Reason::Definition)))
    }
}

impl Lake {
    /// The view that has this name, or had it at the target's time.
    pub async fn sql_view(&self, name: &str, target: Target) -> Result<NamedView> {
        let found = self.writer().view_named(name, target).await?;
        NamedView::of(name, found).map_err(|_| Kind::Table.mistaken(name))
    }

    /// The latest version of a view whose id is known. `name` is used in errors.
    pub async fn sql_view_by_id(&self, id: TableId, name: &str) -> Result<NamedView> {
        let found = self.logs().view(id, Target::Latest).await?;
        NamedView::of(name, found).map_err(|_| Kind::Table.mistaken(name))
    }

    /// The names of all the views.
    pub async fn sql_views(&self) -> Result<Vec<String>> {
        Ok(self.listing().await?.views)
    }

    /// Creates a view with these columns. If it `may_replace` one, that keeps its id and its history,
    /// and the settings that are not `given`. Nothing checks the query.
    pub async fn save_view(
        &self,
        name: &str,
        (schema, query): (&Schema, &SqlView),
        given: impl Fn(&mut TableOptions),
        may_replace: bool,
    ) -> Result<()> {
        for _ in 0..TRIES {
            let now = match may_replace {
                true => self.writer().view_named(name, Target::Latest).await.map(Some),
                false => Ok(None),
            };
            let now = match now.map(|it| it.map(|found| NamedView::of(name, found)).transpose()) {
                Ok(Ok(now)) => now,
                Ok(Err(_)) => return Err(Error::AlreadyExists(format!("{name:?} is a table"))),
                Err(Error::NotFound(_)) => None,
                Err(error) => return Err(error),
            };
            let last = now.as_ref().map(|it| &**it.definition());
            let mut options = last.map(TableOptions::kept_from).unwrap_or_default();
            options.properties.remove(SPARK_COLUMNS);
            given(&mut options);
            let next = replace::view(last, schema, query.clone(), &options)?;
            let saved = match &now {
                Some(now) => {
                    let seen = Some(by_name(now.definition(), name));
                    let basis = Basis { version: now.version(), read: None, seen };
                    self.commit_view(now, next, Some(basis)).await
                }
                None => self.create_view(name, next).await.map(drop),
            };
            match saved {
                Err(Error::AlreadyExists(_) | Error::NotFound(_)) if may_replace => {}
                Err(Error::Conflict { reason: Reason::Definition, .. }) => {}
                saved => return saved,
            }
        }
        Err(Error::Unavailable(format!("others keep changing the view {name:?}; try again")))
    }

    /// Creates a view with a [definition of one](replace::view).
    pub async fn create_view(&self, name: &str, definition: Definition) -> Result<TableId> {
        self.require_views().await?;
        let (id, note) = (TableId(self.logs().objects().env().random()), self.first_rows(vec![]));
        self.writer().create_table_at(id, name, definition, note).await.map(|_| id)
    }

    /// Gives a view its next revision, unless it has had one.
    pub async fn redefine_view(&self, now: &NamedView, next: Definition) -> Result<()> {
        self.commit_view(now, next, None).await
    }

    async fn commit_view(
        &self,
        now: &NamedView,
        next: Definition,
        basis: Option<Basis>,
    ) -> Result<()> {
        let (operation, definition) = (Operation::Alter, Some(Arc::new(next)));
        let change = Change { operation, definition, ..Change::default() };
        self.table_by_id(now.id(), now.name()).commit_change(change, basis).await.map(drop)
    }

    /// Renames a view. Those that select from it go on using the old name.
    pub async fn rename_view(&self, from: &str, to: &str) -> Result<()> {
        self.writer().rename(Kind::View, from, to).await
    }

    /// Drops a view. It can be brought back until its retention is over.
    pub async fn drop_view(&self, name: &str) -> Result<()> {
        ledgerline_cleanup::drop_named(self.writer(), Kind::View, name).await
    }

    /// Shuts out the committers of the lake log that would forget which names are views'.
    async fn require_views(&self) -> Result<()> {
        let lake = self.logs().lake();
        if lake.cached().is_some_and(|head| head.state.required.has(VIEWS))
            || lake.refresh().await?.state.required.has(VIEWS)
        {
            return Ok(());
        }
        self.writer().require_writable_lake().await?;
        let writer_features = [VIEWS.to_owned()].into();
        let action = Action::Require(Required { writer_features, ..Required::default() });
        let outcome = self.writer().record(LogId::Lake, action).await?;
        outcome.map(drop).map_err(|refusal| ledgerline_commit::explain("the lake", refusal))
    }
}
