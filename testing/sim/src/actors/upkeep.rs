//! Cleaners, and the pins that they must respect.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_cleanup as cleanup;
use ledgerline_format::{DataFile, Error, LogId, Result, TableId, Version};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::history::Pin;
use crate::plan::seconds;
use crate::rows::{EVERY_KEY, content, filter};

impl Client {
    /// Cleans until the storm is over.
    pub async fn clean(&self) {
        let dice = &self.world.dice;
        while self.world.next_chore().await {
            let options = cleanup::Options {
                dry_run: dice.chance(0.05),
                full: dice.chance(0.25),
                trust_clock: false,
            };
            let Some(&table) = self.some_tables(1).first() else { return };
            let result = match dice.within(0..10) {
                _ if self.world.plan.neglects_tables => self.clean_lake_log(options).await,
                0..4 => cleanup::vacuum_table(&self.writer, table, options).await.map(drop),
                4..7 => self.clean_lake(options).await,
                7..9 => self.clean_lake_log(options).await,
                _ => {
                    self.excuse(self.close_a_time().await);
                    self.verify(table).await
                }
            };
            self.excuse(result);
            if self.world.plan.enclosed_files.is_some() && dice.chance(0.1) {
                self.excuse(self.copy_for_an_engine(table).await);
            }
        }
    }

    /// As a catalog does. Its copies may land after cleanup has deleted those files.
    async fn copy_for_an_engine(&self, table: TableId) -> Result<()> {
        let view = self.logs.view(table, Target::Latest).await?;
        let files = view.files(&filter(&EVERY_KEY)).await?;
        let files = files.iter().filter(|live| live.file.within.is_some());
        let copies = files.filter_map(|live| {
            Some((&live.file, ledgerline_bucket::Objects::shown_key(table, live)?))
        });
        match self.logs.objects().copy_missing(table, copies.collect()).await {
            Err(error) => Err(view.explain(error).await),
            Ok(_) => Ok(()),
        }
    }

    pub async fn clean_lake(&self, options: cleanup::Options) -> Result<()> {
        self.process.trace(format_args!("cleans the lake with {options:?}"));
        let report = cleanup::vacuum_lake(&self.writer, options, |_, _| {}).await?;
        for (what, count) in [
            ("cleanup: expired a version", report.versions_expired),
            ("cleanup: deleted an expired file", report.data_files),
            ("cleanup: deleted an orphan", report.orphan_files),
            ("cleanup: released a lapsed pin", report.pins_expired),
            ("cleanup: purged a table", report.tables_purged),
            ("cleanup: outrun by another cleaner", report.outrun),
        ] {
            self.world.add(what, if options.dry_run { 0 } else { count });
        }
        Ok(())
    }

    async fn clean_lake_log(&self, options: cleanup::Options) -> Result<()> {
        cleanup::vacuum_lake_log(&self.writer, options).await.map(drop)
    }

    /// The system's own check, which must never find fault.
    pub async fn verify(&self, table: TableId) -> Result<()> {
        let world = &*self.world;
        let exists =
            |file: DataFile| async move { content(world, table, &file).await.map(drop) }.boxed();
        cleanup::verify(&self.logs, LogId::Table(table), &exists).await.map(drop)
    }

    pub(super) async fn pin_or_unpin(&self) -> Result<()> {
        let dice = &self.world.dice;
        let Some(number) = self.some_pin().filter(|_| dice.chance(0.35)) else {
            return self.pin().await;
        };
        let name = {
            let pin = &mut self.world.history().pins[number];
            pin.until = pin.until.min(self.world.now());
            pin.name.clone()
        };
        self.process.trace(format_args!("unpins {name}"));
        cleanup::unpin(&self.writer, &name).await
    }

    async fn pin(&self) -> Result<()> {
        let (dice, mut views) = (&self.world.dice, BTreeMap::new());
        if let Some((table, version)) = self.some_pinned_version().filter(|_| dice.chance(0.25)) {
            views.insert(table.to_string(), self.logs.view(table, Target::Version(version)).await?);
        } else {
            let (cut, tables) = (self.logs.cut().await?, self.some_tables(dice.within(1..4)));
            let all = cut.views(tables, Target::Latest).await?;
            views.extend(all.into_iter().map(|view| (view.table.to_string(), view)));
        }
        if self.world.strikes(self.world.plan.dawdling * 3.0) {
            sleep(self.world.fault_span()).await;
        }
        let name = format!("pin-{}", self.world.next_number());
        let lifetime = seconds(dice.one_of([4, 20, 10_000]));
        let until = self.world.now() + lifetime;
        let versions = Vec::from_iter(views.values().map(|view| (view.table, view.mark.version)));
        self.process.trace(format_args!("pins {versions:x?} as {name} for {lifetime:?}"));
        let result = cleanup::pin(&self.writer, &name, &views, lifetime).await;
        // A pin that lapsed while it was being made did have its name, as that error allows (P1).
        if let Err(Error::Indeterminate(why)) = &result {
            if self.world.now() + self.widest_clock_gap() < until {
                let what = format!("{name} cannot have lapsed, and yet: {why}");
                self.world.violate(Checker::Progress, what);
            }
        } else if self.is_told_no(&result) {
            self.world.history().failed_records.push(name.clone());
        }
        result?;
        self.world.count("pin: made");
        let made = self.world.next_number();
        self.world.history().pins.push(Pin { name, versions, made, until });
        Ok(())
    }

    /// The most by which this process's clock can gain between two readings.
    fn widest_clock_gap(&self) -> Duration {
        let hazards = &self.world.plan.hazards;
        let wrong_by = hazards.wrong_clock.map_or(0, |(_, seconds)| seconds.unsigned_abs());
        hazards.skew * 2 + seconds(wrong_by + u64::from(hazards.rounds_times))
    }

    pub(super) fn some_pin(&self) -> Option<usize> {
        let count = self.world.history().pins.len() as u64;
        (count > 0).then(|| self.world.dice.within(0..count) as usize)
    }

    /// A version that is pinned, or once was.
    pub(super) fn some_pinned_version(&self) -> Option<(TableId, Version)> {
        let number = self.some_pin()?;
        self.world.dice.pick(&self.world.history().pins[number].versions)
    }
}
