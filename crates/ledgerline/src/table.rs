//! A table, always at its latest version.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use ledgerline_commit::Saved;
use ledgerline_data::Shape;
use ledgerline_format::Mark;
use ledgerline_log::Head;

use crate::cached::Retained;
use crate::draft::{self, Draft, Keyed};
use crate::stage::Stager;
use crate::{
    CommitId, Definition, Error, Expression, Kind, Lake, Result, Rows, Scan, ScanOptions, Staged,
    TableId, TableView, Target, Time, Token, Version,
};

/// The steps of one call may share a head that is no older than this.
const JUST_READ: Duration = Duration::from_secs(1);

/// A saved commit to one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The version that it made.
    pub version: Version,
    /// Its time, by which `as_of` finds it.
    pub timestamp: Time,
    /// Its id, as in its table's history. The tables of a transaction share its `request`.
    pub id: CommitId,
    /// Whether its named writer had saved it before, so that this call added nothing.
    pub replayed: bool,
    /// How many rows this call wrote. An update counts here and in `rows_removed`.
    pub rows_added: u64,
    /// How many rows this call deleted or replaced. None for a change by key that read nothing.
    pub rows_removed: Option<u64>,
    /// How many keys a transaction that [yields](crate::OnConflict::Yield) dropped its changes to.
    pub keys_dropped: u64,
}

impl Commit {
    pub(crate) fn at(id: CommitId, mark: Mark) -> Self {
        let (version, timestamp) = (mark.version, mark.time);
        let (rows_added, rows_removed, keys_dropped) = (0, Some(0), 0);
        Self { version, timestamp, id, replayed: false, rows_added, rows_removed, keys_dropped }
    }

    /// A saved commit's version of one of its tables, with no rows counted.
    pub(crate) fn of(saved: &Saved, table: TableId, mark: Mark) -> Self {
        Self { replayed: saved.replayed, ..Self::at(CommitId::new(table, saved.id.request), mark) }
    }
}

/// A handle on a table. Every write makes one version, even if it changes no row.
#[derive(Clone, Debug)]
pub struct Table {
    pub(crate) lake: Lake,
    pub(crate) id: TableId,
    pub(crate) name: Arc<str>,
    pub(crate) token: Option<Token>,
    pub(crate) since: Option<Version>,
    /// Present in the handle of a view that is read through the cache.
    pub(crate) retained: Option<Arc<Retained>>,
}

impl Table {
    /// Its lake.
    pub fn lake(&self) -> &Lake {
        &self.lake
    }

    /// Its identity, which outlives its name.
    pub fn id(&self) -> TableId {
        self.id
    }

    /// The name that it was opened by.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its latest version.
    pub async fn version(&self) -> Result<Version> {
        let logs = self.lake.logs();
        Ok(self.unless_dropped(logs.glance(&logs.log(self.id)).await?)?.state.table.mark.version)
    }

    /// Its latest schema and settings.
    pub async fn definition(&self) -> Result<Arc<Definition>> {
        match self.lake.logs().describe(self.id).await {
            Err(Error::NotFound(_)) => Err(self.gone()),
            description => Ok(description?.definition),
        }
    }

    /// Its latest schema.
    pub async fn schema(&self) -> Result<SchemaRef> {
        Ok(Shape::new(self.definition().await?).schema().clone())
    }

    /// The table at one version.
    ///
    /// At a time when another table had the name that this one was opened by, it is that table.
    pub async fn view(&self, target: Target) -> Result<TableView> {
        let view = self.lake.writer().view_opened_as(self.id, &self.name, target).await?;
        if view.table != self.id {
            view.definition.kind().require(Kind::Table, &self.name)?;
        }
        let mut view =
            TableView::new(Self { id: view.table, retained: None, ..self.clone() }, view);
        view.is_named = target != Target::Latest;
        Ok(view)
    }

    /// Fixes a version to read. Files are not looked at until the scan is used.
    pub async fn scan(&self, options: ScanOptions) -> Result<Scan> {
        self.view(options.target).await?.scan(options.columns, options.filter)
    }

    /// The latest rows that have these keys: see [`TableView::get`].
    pub async fn get(&self, keys: impl Into<Rows>, columns: Option<Vec<String>>) -> Result<Scan> {
        let keys = keys.into();
        self.view(Target::Latest).await?.get(keys, columns).await
    }

    /// A handle whose write is applied exactly once, however often it is made.
    pub fn once(&self, token: Token) -> Self {
        Self { token: Some(token), ..self.clone() }
    }

    /// A handle whose changes by key are refused if any of their keys has changed after `version`.
    pub fn since(&self, version: Version) -> Self {
        Self { since: Some(version), ..self.clone() }
    }

    /// Adds rows. This reads nothing, and conflicts with no change of rows.
    pub async fn append(&self, rows: impl Into<Rows>) -> Result<Commit> {
        let append = |rows| async {
            let staged = Stager::new(self, None).await?.stage(rows, |_, _| Ok(())).await?;
            self.add(vec![staged]).await
        };
        self.or_repeat(rows.into().write(append).await).await
    }

    /// Uploads rows without adding them. Commit them, from any process, within the grace period.
    pub async fn stage(&self, rows: impl Into<Rows>) -> Result<Staged> {
        let (rows, stager) = (rows.into(), Stager::for_others(self).await?);
        let staged = stager.stage(rows, |_, _| Ok(())).await?;
        Ok(Staged { by: Some(self.lake.handle()), ..staged })
    }

    /// Saves staged writes in their order, as one commit.
    pub async fn commit(&self, staged: impl IntoIterator<Item = Staged>) -> Result<Commit> {
        let staged = Vec::from_iter(staged);
        self.check_staged(&staged).await?;
        if staged.iter().all(|it| it.by_key.is_none() && it.grown.is_none()) {
            return self.add(staged).await;
        }
        let change = async {
            let mut draft = Draft::alone(self);
            draft.add_staged(staged, self.since).await?;
            draft::commit_one(draft).await
        };
        self.or_repeat(Box::pin(change).await).await
    }

    async fn add(&self, staged: Vec<Staged>) -> Result<Commit> {
        let mut draft = Draft::alone(self);
        draft.add_staged(staged, None).await?;
        draft::commit_one(draft).await
    }

    /// Writes rows in place of those with the same keys. No key may be given twice.
    ///
    /// No change of rows refuses it: of two that race, the later version wins. Columns that it leaves
    /// out [keep their values](Rows::missing), and it reads the old rows only if those may hold any.
    pub async fn upsert(&self, rows: impl Into<Rows>) -> Result<Commit> {
        self.change_by_key(Keyed::Upsert, rows.into()).await
    }

    /// Deletes the rows with these keys, in the same way. Columns other than the key's are ignored.
    pub async fn delete_keys(&self, keys: impl Into<Rows>) -> Result<Commit> {
        self.change_by_key(Keyed::Delete, keys.into()).await
    }

    /// Upserts rows and deletes keys as one commit. A key's rows take effect in order.
    ///
    /// `deleted` names a boolean column beside the table's, which is true in the rows that delete.
    pub async fn apply(&self, rows: impl Into<Rows>, deleted: Option<&str>) -> Result<Commit> {
        self.change_by_key(Keyed::Apply { deleted }, rows.into()).await
    }

    async fn change_by_key(&self, how: Keyed<'_>, rows: Rows) -> Result<Commit> {
        let origins = &rows.origins.clone();
        let change = |rows| async move {
            let (mut draft, since) =
                (Draft::alone(self), || self.since.or(origins.oldest_of(self)));
            self.minding_the_key(Box::pin(draft.change_by_key(how, rows, since))).await?;
            if origins.oldest_of(self).is_some() {
                origins.check_names(self, Box::pin(draft.stager()).await?.shape.definition())?;
                draft.depend_on_rows(origins.searched_in(self));
            }
            draft::commit_one(draft).await
        };
        self.or_repeat(rows.write(change).await).await
    }

    /// Deletes the rows for which a condition is true, at the version that it makes. If other writes
    /// come first, it is redone on the rows that they changed.
    pub async fn delete(&self, filter: Expression) -> Result<Commit> {
        self.change_where(None, Some(filter)).await
    }

    /// Sets columns, in the rows for which `filter` is true or else in all. It is redone as a delete
    /// is, unless it sets a column of the key.
    pub async fn update(
        &self,
        values: Vec<(String, Expression)>,
        filter: Option<Expression>,
    ) -> Result<Commit> {
        self.change_where(Some(values), filter).await
    }

    /// Replaces the rows for which `filter` is true, or else all. The new rows must meet it too.
    pub async fn overwrite(
        &self,
        rows: impl Into<Rows>,
        filter: Option<Expression>,
    ) -> Result<Commit> {
        let mut draft = Draft::alone(self);
        let made = draft.overwrite(rows.into().for_overwrite(), filter).await;
        self.save(made.map(|()| draft)).await
    }

    pub(crate) async fn save(&self, draft: Result<Draft>) -> Result<Commit> {
        match draft {
            Ok(draft) => draft::commit_one(draft).await,
            Err(error) => self.or_repeat(Err(error)).await,
        }
    }

    /// Its log, with every commit acknowledged before this call.
    pub async fn head(&self) -> Result<Arc<Head>> {
        let logs = self.lake.logs();
        self.unless_dropped(logs.settled(&logs.log(self.id)).await?)
    }

    /// A head that has reached a version. It makes no request if this process has just read one.
    pub(crate) async fn head_through(&self, version: Version) -> Result<Arc<Head>> {
        let (logs, log) = (self.lake.logs(), self.lake.logs().log(self.id));
        match log.cached().filter(|head| head.state.table.mark.version >= version) {
            Some(head) if head.state.table.exists() && log.staleness() < JUST_READ => Ok(head),
            _ => logs.settled_or_stopped(&log).await,
        }
    }

    pub(crate) fn unless_dropped(&self, head: Arc<Head>) -> Result<Arc<Head>> {
        if head.state.table.exists() { Ok(head) } else { Err(self.gone()) }
    }

    fn gone(&self) -> Error {
        Error::NotFound(format!("the table {:?} was dropped", self.name))
    }
}
