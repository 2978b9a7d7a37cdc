//! A compactor that reserves its files first, as the table layer's does.

use ledgerline_commit::explain;
use ledgerline_format::{Action, IdSet, LEASE, Refusal, Reservation, Result, TableId};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use crate::history::Reserving;
use crate::rows::{EVERY_KEY, Scan};

impl Client {
    /// Compacts until the storm is over.
    pub async fn keep_compacting(&self) {
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            self.excuse(self.reserve_and_compact(table).await);
        }
    }

    async fn reserve_and_compact(&self, table: TableId) -> Result<()> {
        let (dice, view) = (&self.world.dice, self.logs.view(table, Target::Latest).await?);
        let scan = self.some_files(Scan::read(&self.world, &view, EVERY_KEY).await?);
        let files = scan.files.iter().map(|(live, _)| live.id).collect();
        let reservation = Reservation {
            id: dice.bits(),
            files,
            seen: view.mark.version,
            lock: None,
            throttle: None,
        };
        if scan.files.len() < 2 || !self.reserve(table, &reservation).await? {
            return Ok(());
        }
        let rewrite = async {
            if self.world.strikes(0.3) {
                sleep(dice.span(LEASE * 2)).await;
            }
            self.rewrite(&view, &scan).await
        };
        let result = tokio::select! {
            biased;
            draft = rewrite => async { self.commit(&[draft?]).await }.await,
            () = self.renew(table, &reservation) => Err(explain("", Refusal::Taken)),
        };
        if result.is_err() {
            self.reserve(table, &Reservation { files: IdSet::new(), ..reservation }).await?;
        }
        result
    }

    /// Returns if the files have gone to someone else.
    async fn renew(&self, table: TableId, reservation: &Reservation) {
        loop {
            sleep(LEASE / 3).await;
            if self.excuse(self.reserve(table, reservation).await) == Some(false) {
                return self.world.count("reservation: lost while it was in use");
            }
        }
    }

    async fn reserve(&self, table: TableId, wanted: &Reservation) -> Result<bool> {
        let began = self.world.now();
        let answer = self.writer.record(table.into(), Action::Reserve(wanted.clone())).await?;
        self.process.trace(format_args!("reserves {wanted:?} of {table}: {answer:?}"));
        let is_granted = match answer {
            Ok(_) => true,
            Err(Refusal::Taken) => false,
            Err(refusal) => return Err(explain("", refusal)),
        };
        let (wanted, during) = (wanted.clone(), began..=self.world.now());
        self.world.history().reservings.push(Reserving { table, wanted, during, is_granted });
        Ok(is_granted)
    }
}
