//! Cleanup, verification, backup and repair.

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_cleanup as cleanup;
use ledgerline_data::check_file;
use ledgerline_format::{DataFile, LogId, TableId};

use crate::{
    Backup, BackupOptions, Error, Lake, Repaired, Result, Table, Target, UpgradeOptions,
    UpgradeReport, VacuumOptions, VacuumReport, Verified,
};

impl Table {
    /// Expires old versions and pins, and deletes what nothing needs any more.
    ///
    /// Any number of these may run at once, beside any writers.
    pub async fn vacuum(&self, options: VacuumOptions) -> Result<VacuumReport> {
        cleanup::vacuum_table(self.lake.writer(), self.id, options).await
    }

    /// Checks the log, checkpoints, data files and key index against each other, by reading them all.
    ///
    /// Fails with [`Error::Corrupt`], naming the first bad object.
    pub fn verify(&self) -> BoxFuture<'_, Result<Verified>> {
        Box::pin(async move {
            let check = |file| self.verify_file(file).boxed();
            let verified = cleanup::verify(self.lake.logs(), self.id.into(), &check).await?;
            cleanup::verify_known(self.lake.logs(), self.id).await?;
            let latest = async {
                let view = self.view(Target::Latest).await?;
                view.verify_dead_rows().await?;
                view.verify_index().await
            };
            match latest.await {
                Ok(index_runs_lost) => Ok(Verified { index_runs_lost, ..verified }),
                // It has been dropped, or cleanup has overtaken the check.
                Err(Error::NotFound(_) | Error::Expired(_)) => Ok(verified),
                Err(error) => Err(error),
            }
        })
    }

    async fn verify_file(&self, file: DataFile) -> Result<()> {
        let source = self.lake.source_of(self.id, &file)?;
        let key = source.key.clone();
        match check_file(source, &file).await? {
            rows if rows == file.rows => Ok(()),
            rows => Err(Error::corrupt(&key, format!("it holds {rows} rows, not {}", file.rows))),
        }
    }
}

impl Lake {
    /// Raises a lake that an older release has written to this release's format. Until then this
    /// release only reads it. Afterwards older releases refuse it, and its backups take no more rounds.
    ///
    /// It can be stopped and run again. `progress` hears how many tables are done, and of how many.
    pub async fn upgrade(
        &self,
        options: UpgradeOptions,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<UpgradeReport> {
        cleanup::upgrade(self.writer(), options, &progress).await
    }

    /// Cleans every table, purges the dropped ones that are due, and trims the lake's own log.
    ///
    /// `progress` hears how many tables are done, and of how many.
    pub async fn vacuum(
        &self,
        options: VacuumOptions,
        progress: impl Fn(u64, u64),
    ) -> Result<VacuumReport> {
        cleanup::vacuum_lake(self.writer(), options, progress).await
    }

    /// A backup of this lake at the place of another handle. That must have no lake yet, or an earlier
    /// backup of this one. Makes no request.
    pub fn backup_to(&self, place: &Self, options: BackupOptions) -> Result<Backup> {
        let place = (place.logs().objects(), place.address());
        Backup::new((self.writer(), self.address()), place, options)
    }

    /// Has the lake go on without the last segments that its logs have lost, and rebuilds their
    /// verdicts from the tables' notes. A sound lake is left as it is. Stop all other processes first.
    ///
    /// `accept_dates` also has every table date its commits after the newest, if that is ahead.
    pub fn repair(&self, accept_dates: bool) -> BoxFuture<'_, Result<Repaired>> {
        self.repair_giving_up(accept_dates, Vec::new())
    }

    /// The same, with leave to give up what cannot be made whole, by the ids that a refusal has given.
    /// A dropped table's id also gives it up if it fails to verify after the repair.
    pub fn repair_giving_up(
        &self,
        accept_dates: bool,
        ids: Vec<String>,
    ) -> BoxFuture<'_, Result<Repaired>> {
        Box::pin(async move {
            let check = |id: TableId, file| {
                async move { self.table_by_id(id, &id.to_string()).verify_file(file).await }.boxed()
            };
            ledgerline_repair::repair_verifying(self.writer(), accept_dates, &ids, &check).await
        })
    }

    /// Checks the lake's own log, every table that is not purged, and that they tell of each other.
    pub async fn verify(&self, progress: impl Fn(u64, u64)) -> Result<Verified> {
        let no_files = |_| async { Ok(()) }.boxed();
        let mut verified = cleanup::verify(self.logs(), LogId::Lake, &no_files).await?;
        cleanup::verify_agreement(self.logs()).await?;
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        let named = catalog.names.iter().map(|(name, id)| self.table_by_id(*id, name));
        let dropped = catalog.dropped.keys().map(|id| self.table_by_id(*id, &id.to_string()));
        let tables = Vec::from_iter(named.chain(dropped));
        for (done, table) in (1..).zip(&tables) {
            match table.verify().await {
                Err(Error::NotFound(_))
                    if !self.tables_and_views().await?.iter().any(|it| it.id == table.id) => {}
                checked => verified += checked?,
            }
            progress(done, tables.len() as u64);
        }
        Ok(verified)
    }
}
