//! A writer: it chooses some work, commits it, and writes down how that ended.

use futures::future::OptionFuture;
use ledgerline_commit::{Edit, Saved};
use ledgerline_format::{CommitId, CommitKind, Error, Floor, Mark, Result, codec, layout};
use ledgerline_log::{Target, View};
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::check::Checker;
use crate::history::{Reply, Write};
use crate::plan::Work;

impl Client {
    /// Works until the storm is over.
    pub async fn write(&self) {
        let (mut stream, mut offset) = (None, None);
        while self.world.next_step().await {
            let work = self.world.dice.pick(&self.world.plan.work).unwrap_or(Work::Append);
            let result = match work {
                Work::Stream => self.stream(&mut stream).await,
                Work::Sink => self.sink(&mut offset).await,
                Work::Engine => self.commit_for_engine().await,
                Work::Name => self.change_names().await,
                Work::Pin => self.pin_or_unpin().await,
                Work::Claim => self.claim_new_name().await,
                Work::Resolve => self.resolve_one().await,
                Work::Exit if self.world.dice.chance(0.3) => {
                    self.writer.close().await;
                    return self.process.stop();
                }
                Work::Exit => Ok(()),
                _ => self.change_rows(work).await,
            };
            self.excuse(result);
        }
    }

    /// Nothing in a run damages an object or breaks put-if-absent, so no error may say so.
    pub fn excuse<T>(&self, result: Result<T>) -> Option<T> {
        let error = match result {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        self.process.trace(format_args!("meets {error:?}"));
        if matches!(error, Error::Corrupt { .. } | Error::Unsupported(_)) {
            self.world.violate(Checker::Alarm, format!("{:?} was told: {error}", self.process));
        }
        None
    }

    async fn change_rows(&self, work: Work) -> Result<()> {
        let drafts = self.prepare(work).await?;
        if self.world.strikes(self.world.plan.dawdling) {
            sleep(self.world.fault_span()).await;
        }
        let result = self.commit(&drafts).await;
        // Files are handed in twice by a caller who cannot tell, or who does not look.
        let is_retried = match &result {
            Err(Error::Unavailable(_) | Error::CommitUnknown(_)) => self.world.dice.chance(0.5),
            // A repeat is hardest to recognise where only some of its tables get files.
            _ if drafts.iter().any(|draft| draft.change.add.is_empty()) => true,
            _ => {
                self.world.dice.chance(0.02) || self.world.strikes(self.world.plan.hazards.repeats)
            }
        };
        if !is_retried || drafts.iter().all(|draft| draft.change.add.is_empty()) {
            return result;
        }
        if self.world.strikes(self.world.plan.dawdling) {
            sleep(self.world.fault_span()).await;
        }
        let again = self.commit(&drafts).await;
        if let (Ok(()), Err(error @ Error::Conflict { .. })) = (&result, &again) {
            self.world
                .violate(Checker::Refusals, format!("a saved write, sent again, met {error}"));
        }
        again
    }

    /// Whether a call that takes no version failed for certain. An unknown outcome is kept for later.
    pub(super) fn is_told_no<T>(&self, result: &Result<T>) -> bool {
        let Err(Error::CommitUnknown(id)) = result else { return result.is_err() };
        self.world.history().unknown_records.push(*id);
        false
    }

    async fn prepare(&self, work: Work) -> Result<Vec<Planned>> {
        let dice = &self.world.dice;
        let tables = match work {
            Work::Transfer => dice.some(self.banks(), dice.within(2..4)),
            Work::Transaction | Work::Appends => self.some_tables(dice.within(2..4)),
            _ => self.some_tables(1),
        };
        let mut drafts = Vec::new();
        let is_by_key = work == Work::ByKey;
        if is_by_key || work == Work::Transaction && self.world.plan.is_keyed && dice.chance(0.3) {
            for table in tables {
                drafts.push(self.change_by_key(table).await?);
            }
            return Ok(drafts);
        }
        if matches!(work, Work::Append | Work::Appends)
            || work == Work::Transaction && dice.chance(0.3)
        {
            for table in tables {
                drafts.push(self.append(table).await?);
            }
            return Ok(drafts);
        }
        let views = match *tables {
            [table] => vec![self.logs.view(table, Target::Latest).await?],
            _ => self.logs.cut().await?.views(tables, Target::Latest).await?,
        };
        let amount = dice.within(1..100) as i64;
        for (index, view) in views.iter().enumerate() {
            drafts.push(match work {
                Work::Transfer if index == 0 => {
                    self.pay(view, amount * (1 - views.len() as i64)).await?
                }
                Work::Transfer => self.pay(view, amount).await?,
                Work::Transaction if index > 0 && dice.chance(0.3) => self.only_read(view),
                Work::Transaction => {
                    let kinds = [Work::Append, Work::Upsert, Work::Delete, Work::Overwrite];
                    let any = dice.pick(&self.world.plan.work).filter(|_| dice.chance(0.3));
                    self.draft(any.unwrap_or(dice.one_of(kinds)), view).await?
                }
                _ => self.draft(work, view).await?,
            });
        }
        Ok(drafts)
    }

    async fn draft(&self, work: Work, view: &View) -> Result<Planned> {
        match work {
            Work::Upsert => self.upsert(view, self.some_goods()).await,
            Work::ByKey => self.change_by_key(view.table).await,
            Work::Delete => self.delete(view, self.some_goods()).await,
            Work::Overwrite => self.overwrite(view, self.some_goods()).await,
            Work::Restore => self.restore(view).await,
            Work::Compact => self.compact(view).await,
            Work::Alter => Ok(self.alter(view)),
            _ => self.append(view.table).await,
        }
    }

    pub(super) async fn commit(&self, drafts: &[Planned]) -> Result<()> {
        self.commit_finished(drafts, |_| {}).await.map(drop)
    }

    /// The same, once `finish` has had its way with each edit.
    pub(super) async fn commit_finished(
        &self,
        drafts: &[Planned],
        finish: impl Fn(&mut Edit),
    ) -> Result<Saved> {
        let write = self.announce(drafts);
        let mut edits = Vec::from_iter(drafts.iter().map(|draft| draft.edit(write)));
        edits.iter_mut().for_each(finish);
        let result = self.writer.commit(edits).await;
        let reply = match &result {
            Ok(saved) => {
                if !saved.replayed && self.world.dice.chance(0.03) {
                    self.world.history().known.push((write, saved.id));
                }
                let tables = drafts.iter().map(|draft| draft.intent.table);
                let marks = tables.zip(saved.marks.iter().copied()).collect();
                Reply::Saved { at: self.world.next_number(), marks, replayed: saved.replayed }
            }
            Err(Error::CommitUnknown(id)) => {
                self.world.history().unknown.push((write, *id));
                Reply::Unknown
            }
            Err(error) => Reply::NotSaved(Some(error.clone())),
        };
        self.heard(write, reply);
        result
    }

    /// Writes down what is about to be sent, and gives it a number.
    pub(super) fn announce(&self, drafts: &[Planned]) -> usize {
        let intents: Vec<_> = drafts.iter().map(|draft| draft.intent.clone()).collect();
        let (write, sent) = (self.world.history().writes.len(), self.world.now());
        self.process.trace(format_args!("sends write {write}: {intents:?}"));
        for intent in &intents {
            intent.basis.inspect(|version| self.observe(intent.table, *version));
        }
        let (process, began) = (self.process.number, self.world.next_number());
        self.world.history().writes.push(Write {
            intents,
            process,
            began,
            sent,
            replies: Vec::new(),
        });
        write
    }

    pub(super) fn heard(&self, write: usize, reply: Reply) {
        self.process.trace(format_args!("hears of write {write}: {reply:?}"));
        if let Reply::Saved { marks, .. } = &reply {
            marks.iter().for_each(|(table, mark)| self.observe(*table, mark.version));
        }
        self.world.history().writes[write].replies.push(reply);
    }

    /// Resolves any process's unknown outcome, or else asks again after a known one.
    pub async fn resolve_one(&self) -> Result<()> {
        let unknown = self.world.dice.pick(&self.world.history().unknown);
        let Some((write, id)) = unknown else {
            let known = self.world.dice.pick(&self.world.history().known);
            return OptionFuture::from(known.map(|it| self.resolve_write(it)))
                .await
                .unwrap_or(Ok(()));
        };
        self.resolve_write((write, id)).await?;
        self.world.history().unknown.retain(|(other, _)| *other != write);
        self.world.history().known.push((write, id));
        Ok(())
    }

    pub async fn resolve_write(&self, (write, id): (usize, CommitId)) -> Result<()> {
        let reply = match self.resolve(id).await? {
            Some(Some(mark)) => {
                let (at, marks) = (self.world.next_number(), vec![(id.table, mark)]);
                Reply::Saved { at, marks, replayed: false }
            }
            Some(None) => Reply::NotSaved(None),
            None => Reply::Unknown,
        };
        self.heard(write, reply);
        Ok(())
    }

    pub async fn resolve_record(&self, id: CommitId) -> Result<()> {
        let answer = self.resolve(id).await?;
        self.world.add("record: unknown, then resolved", answer.is_some().into());
        self.world.history().resolved_records.extend(answer.map(|mark| (id, mark.is_some())));
        Ok(())
    }

    /// None if it is too late to tell, which it may be only once cleanup has trimmed the log.
    async fn resolve(&self, id: CommitId) -> Result<Option<Option<Mark>>> {
        let error = match self.writer.resolve(id).await {
            Err(error @ (Error::Unavailable(_) | Error::Denied(_))) => return Err(error),
            Err(error) => error,
            Ok(answer) => return Ok(Some(answer)),
        };
        let floors = Vec::from_iter((0..).map_while(|number| {
            let past = self.world.store.past();
            codec::decode(&past.lives.get(&layout::floor(id.log(), number))?.first).ok()
        }));
        let is_too_late = match id.kind {
            CommitKind::Record => floors.contains(&Floor::Gone),
            _ => !floors.is_empty(),
        };
        if !(is_too_late && matches!(error, Error::Indeterminate(_))) {
            self.world.violate(Checker::Progress, format!("{id} cannot be resolved: {error:?}"));
        }
        Ok(None)
    }

    /// Appends to each lasting table, and then to all of them at once.
    pub async fn write_everywhere(&self) -> Result<()> {
        let mut drafts = Vec::new();
        for table in self.banks() {
            self.commit(&[self.append(table).await?]).await?;
            drafts.push(self.append(table).await?);
        }
        self.commit(&drafts).await
    }
}
