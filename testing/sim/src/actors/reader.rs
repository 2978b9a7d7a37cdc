//! A reader of the present, of the past, and of several tables at once.

use std::ops::{Range, RangeInclusive};

use futures::TryStreamExt;
use ledgerline_format::{Error, LogId, Position, Result, TableId, Version};
use ledgerline_log::{Cut, Need, Target, View};
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::history::{Lookup, Read, Seen, Way};
use crate::plan::seconds;
use crate::rows::{EVERY_KEY, Scan};

impl Client {
    /// Reads until the storm is over.
    pub async fn read(&self) {
        let dice = &self.world.dice;
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            let known = self.logs.log(table).cached();
            let newest = known.map_or(5, |head| head.state.table.mark.version);
            let version = (newest + 2).saturating_sub(dice.within(0..dice.one_of([5, 40])));
            let as_of = Target::AsOf(self.world.now() - dice.span(seconds(20)));
            let keys = if dice.chance(0.8) { EVERY_KEY } else { self.some_goods() };
            if let Some((table, version)) = self.some_pinned_version().filter(|_| dice.chance(0.2))
            {
                self.excuse(self.read_table(table, Target::Version(version), EVERY_KEY).await);
            }
            if dice.chance(0.3) {
                self.excuse(Self::new(&self.process).read_as_newcomer(table, as_of).await);
            }
            let result = match dice.within(0..10) {
                0..2 => self.read_table(table, Target::Latest, keys).await,
                2 => self.look_up(dice.one_of(["a", "b"])).await.map(drop),
                3 => self.read_table(table, Target::Version(version), keys).await,
                4 => self.read_table(table, as_of, keys).await,
                5 => self.list_history(table, version..=version + 10).await,
                6 => self.read_cut(self.some_tables(4), as_of).await,
                _ => self.read_cut(self.some_tables(4), Target::Latest).await,
            };
            self.excuse(result);
        }
    }

    /// With nothing cached, which is when a read starts from a summary and from labels.
    async fn read_as_newcomer(&self, table: TableId, as_of: Target) -> Result<()> {
        let dice = &self.world.dice;
        let target = dice.one_of([Target::Latest, Target::Latest, as_of]);
        let is_uncached = |log: LogId| u64::from(self.logs.log(log).cached().is_none());
        let pin = self.some_pin().filter(|_| dice.chance(0.2));
        if let Some(name) = pin.map(|number| self.world.history().pins[number].name.clone())
            && let Some(pin) = self.logs.last_pin_named(&name).await?
            && let Some((table, version)) = dice.pick(&Vec::from_iter(pin.tables.into_values()))
        {
            let mut read = self.begin_read(Target::Version(version), EVERY_KEY);
            let view = self.logs.view_pinned(table, version, pin.id).await;
            read.tables.push((table, self.see(view, &read.keys).await));
            return self.end_read(read);
        }
        if dice.chance(0.5) {
            self.read_table(table, target, EVERY_KEY).await?;
            self.world.add("read: from a table's summary", is_uncached(table.into()));
            return Ok(());
        }
        let names = (0..self.banks().len()).map(|number| format!("bank-{number}"));
        self.read_named(Some(names.collect()), target).await?;
        self.world.add("read: a snapshot without the lake's root", is_uncached(LogId::Lake));
        Ok(())
    }

    pub async fn read_table(&self, table: TableId, target: Target, keys: Range<i64>) -> Result<()> {
        let mut read = self.begin_read(target, keys);
        let view = self.logs.view(table, target).await;
        let is_by_pin = view.as_ref().is_ok_and(|view| view.base.pin.is_some());
        self.world.add("pin: read after its version expired", u64::from(is_by_pin));
        read.tables.push((table, self.see(view, &read.keys).await));
        self.end_read(read)
    }

    /// Takes its time between tables, so that transactions land in between.
    pub async fn read_cut(&self, tables: Vec<TableId>, target: Target) -> Result<()> {
        let mut read = self.begin_read(target, EVERY_KEY);
        let of_names = self.begin_read(target, EVERY_KEY);
        let known = self.world.history().lake_known;
        let cut = self.logs.cut().await?;
        self.world.history().cuts.push((read.began, cut.position()));
        self.know_of(cut.position());
        for table in tables {
            if self.world.strikes(0.3) {
                sleep(self.world.dice.span(seconds(2))).await;
            }
            read.tables.push((table, self.see(cut.view(table, target).await, &read.keys).await));
        }
        let ended = self.end_read(read);
        self.read_names(of_names, &cut, known).await.and(ended)
    }

    /// Looks up names in a cut, which may have changed hands since, and then reads them all.
    async fn read_names(&self, mut read: Read, cut: &Cut, known: Position) -> Result<()> {
        for name in ["a", "b"] {
            let table = match cut.table(name).await {
                Err(Error::NotFound(_)) => None,
                found => Some(found?),
            };
            self.world.history().cut_names.push((cut.position(), name, table));
            self.world.history().lookups.push(Lookup { name, known, table });
        }
        let (position, catalog) = match cut.whole_catalog() {
            Some(catalog) => (cut.position(), catalog.clone()),
            None => {
                self.world.count("read: a cut through a relay");
                let lake = self.logs.lake().head(Need::Whole).await?;
                (lake.state.position, lake.state.catalog.clone())
            }
        };
        self.see_grants(read.began, position, &catalog);
        read.lake = Some((position, catalog.names.into_iter().collect()));
        read.namespaces = catalog.namespaces.into_iter().collect();
        self.end_read(read)
    }

    pub async fn list_history(&self, table: TableId, range: RangeInclusive<Version>) -> Result<()> {
        let log = self.logs.log(table);
        let head = self.logs.settled(&log).await?;
        let commits: Vec<_> = log.commits(&head, range.clone()).try_concat().await?;
        let versions = Vec::from_iter(commits.iter().map(|commit| commit.mark.version));
        let newest = head.state.table.definition.as_ref().map(|_| head.state.table.mark.version);
        if !range.clone().take_while(|at| Some(*at) <= newest).eq(versions.iter().copied()) {
            let what = format!("the history {range:?} of {table}, at {newest:?}, was {versions:?}");
            self.world.violate(Checker::Exact, what);
        }
        let listed = commits.iter().map(|commit| (table, commit.mark, commit.request));
        self.world.history().listed.extend(listed);
        Ok(())
    }

    pub(super) async fn see(&self, view: Result<View>, keys: &Range<i64>) -> Result<Seen> {
        let view = view?;
        self.observe(view.table, view.mark.version);
        if self.world.strikes(self.world.plan.dawdling) {
            sleep(self.world.fault_span()).await;
        }
        let scan = Scan::read(&self.world, &view, keys.clone()).await?;
        let mut rows: Vec<_> = scan.live().map(|(_, row)| row).collect();
        rows.sort_unstable();
        Ok(Seen { mark: view.mark, rows, padding: scan.padding() })
    }

    pub(super) fn begin_read(&self, target: Target, keys: Range<i64>) -> Read {
        let (began, ended_at) = (self.world.next_number(), self.world.now());
        self.process.trace(format_args!("begins read {began} of {target:?}"));
        let (lake, namespaces, tables) = Default::default();
        Read {
            began,
            ended: began,
            ended_at,
            way: Way::OneByOne,
            target,
            keys,
            lake,
            namespaces,
            tables,
        }
    }

    pub(super) fn end_read(&self, mut read: Read) -> Result<()> {
        (read.ended, read.ended_at) = (self.world.next_number(), self.world.now());
        let marks = read.tables.iter().map(|(table, seen)| (table, seen.as_ref().map(|s| s.mark)));
        self.process.trace(format_args!("ends read {}: {:x?}", read.began, Vec::from_iter(marks)));
        let error = read.tables.iter().find_map(|(_, seen)| seen.as_ref().err().cloned());
        self.world.history().reads.push(read);
        error.map_or(Ok(()), Err)
    }
}
