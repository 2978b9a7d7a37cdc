//! Reads by name, while names change hands, and serializable transactions that only read.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_commit::Edit;
use ledgerline_format::{Basis, Error, Result, TableId, Time};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::history::{NamedRead, Way};
use crate::plan::seconds;
use crate::rows::{self, EVERY_KEY};

impl Client {
    /// Takes snapshots, and reads in serializable transactions, until the storm is over.
    pub async fn read_together(&self) {
        let dice = &self.world.dice;
        while self.world.next_step().await {
            let as_of = Target::AsOf(self.world.now() - dice.span(seconds(20)));
            let result = match dice.within(0..12) {
                0..3 => self.read_snapshot(as_of).await,
                3..5 => self.read_serializably().await,
                5..7 => Self::new(&self.process).read_snapshot(Target::Latest).await,
                7..9 => self.read_and_join().await,
                _ => self.read_snapshot(Target::Latest).await,
            };
            self.excuse(result);
        }
    }

    /// A snapshot of the whole lake, of the lasting tables, or of a few names.
    async fn read_snapshot(&self, target: Target) -> Result<()> {
        let dice = &self.world.dice;
        let banks = (0..self.banks().len()).map(|number| format!("bank-{number}"));
        let names = match dice.within(0..4) {
            0 => None,
            1 => Some(dice.some(banks.chain(["a".into(), "b".into()]).collect(), 2)),
            2 => Some(vec![dice.one_of(["a", "b"]).to_owned()]),
            _ => Some(banks.collect()),
        };
        self.read_named(names, target).await
    }

    pub(super) async fn read_named(
        &self,
        names: Option<Vec<String>>,
        target: Target,
    ) -> Result<()> {
        let (mut read, began_at) = (self.begin_read(target, EVERY_KEY), self.world.now());
        let as_of = Some(target.time()).filter(|time| *time < Time::MAX);
        let views = self.logs.snapshot(names.as_deref(), as_of).await;
        let ids = |views: &BTreeMap<String, ledgerline_log::View>| {
            views.iter().map(|(name, view)| (name.clone(), view.table)).collect()
        };
        let found = views.as_ref().map(ids).map_err(Error::clone);
        self.process.trace(format_args!("finds {names:?} at {target:?} to be {found:x?}"));
        let named = NamedRead {
            number: read.began,
            during: began_at..=self.world.now(),
            target,
            names,
            found,
        };
        self.world.history().named_reads.push(named);
        read.way = Way::Snapshot;
        for view in views?.into_values() {
            self.note_if_closed(&view, target.time());
            read.tables.push((view.table, self.see(Ok(view), &read.keys).await));
        }
        self.end_read(read)
    }

    fn note_if_closed(&self, view: &ledgerline_log::View, time: Time) {
        if time < Time::MAX && view.reach.commits >= time {
            self.world.count("read: at a time that is closed");
            self.world.history().closed.push((view.table, time, view.mark.version));
        }
    }

    /// Reads the recent past, which closes that time or fails. Half the time it may not write.
    pub(super) async fn close_a_time(&self) -> Result<()> {
        let (dice, objects) = (&self.world.dice, self.logs.objects());
        let (time, is_read_only) = (self.world.now() - dice.span(seconds(3)), dice.chance(0.5));
        let was_past = time <= objects.now_or_later();
        self.process.is_read_only.store(is_read_only, Relaxed);
        let views = self.writer.snapshot(None, Some(time)).await;
        self.process.is_read_only.store(false, Relaxed);
        for view in views?.values().filter(|_| was_past && time <= objects.now_or_later()) {
            self.world.add("read: at a past time, with no right to write", is_read_only.into());
            if view.reach.commits < time {
                self.world.violate(
                    Checker::Repeatable,
                    format!("{} was read at {time:?}, which was open", view.table),
                );
            }
            self.note_if_closed(view, time);
        }
        Ok(())
    }

    /// A transaction that reads one table, and later joins it to others.
    async fn read_and_join(&self) -> Result<()> {
        let (mut read, tables) = (self.begin_read(Target::Latest, EVERY_KEY), self.some_tables(3));
        let Some((&first, others)) = tables.split_first() else { return Ok(()) };
        let cut = self.logs.cut().await?;
        let view = cut.view(first, Target::Latest).await?;
        sleep(self.world.dice.span(seconds(2))).await;
        let joined = cut.views_after(&[(first, view.mark)], others).await?;
        for view in joined.views.into_iter().chain([view]) {
            read.tables.push((view.table, self.see(Ok(view), &read.keys).await));
        }
        self.end_read(read)
    }

    /// Two transactions that read the same tables at the same time, in opposite orders.
    async fn read_serializably(&self) -> Result<()> {
        let forth = self.some_tables(2);
        let back = forth.iter().copied().rev().collect();
        let (one, other) =
            futures::join!(self.read_and_confirm(forth), self.read_and_confirm(back));
        one.and(other)
    }

    async fn read_and_confirm(&self, tables: Vec<TableId>) -> Result<()> {
        let (mut read, mut edits) = (self.begin_read(Target::Latest, EVERY_KEY), Vec::new());
        let cut = self.logs.cut().await?;
        for table in tables {
            let view = cut.view(table, Target::Latest).await?;
            let basis = Basis {
                version: view.mark.version,
                read: Some(rows::filter(&EVERY_KEY)),
                seen: None,
            };
            edits.push(Edit { table, name: table.to_string(), change: None, basis: Some(basis) });
            read.tables.push((table, self.see(Ok(view), &read.keys).await));
            sleep(self.world.dice.span(seconds(1))).await;
        }
        let confirmed = self.writer.validate_reads(edits).await;
        match confirmed {
            Ok(()) => read.way = Way::Serializable,
            Err(Error::Conflict { .. }) => self.world.count("read: serializable, and refused"),
            Err(_) => {}
        }
        self.end_read(read).and(confirmed)
    }
}
