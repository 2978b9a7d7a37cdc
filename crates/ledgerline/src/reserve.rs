//! Reserving files in a table's log, so that two processes do not both work on them.

use ledgerline_commit::explain;
use ledgerline_format::{Action, FileId, IdSet, LEASE, Refusal, Reservation};

use crate::{Result, Table, Target};

/// A busy table's committer may have moved on again by the time that a fresh view reaches it.
const TRIES: usize = 3;

impl Table {
    /// False if someone else has any of the files, or has removed it.
    pub(crate) async fn reserve(&self, reservation: &mut Reservation) -> Result<bool> {
        for _ in 0..TRIES {
            let action = Action::Reserve(reservation.clone());
            match self.lake.writer().record(self.id.into(), action).await? {
                Ok(_) => return Ok(true),
                Err(Refusal::Taken) => break,
                Err(Refusal::Behind) => {}
                Err(refusal) => return Err(explain(self.name(), refusal)),
            }
            // The committer no longer has the commits since the files were seen.
            let view = self.view(Target::Latest).await?;
            let gone = &reservation.files - view.log_view().ids().await?;
            if gone.iter().any(|id| id != FileId::MAX) {
                break;
            }
            reservation.seen = view.version();
        }
        Ok(false)
    }

    /// Keeps a reservation in force during `work`. None if the files go to someone else first.
    pub(crate) async fn renewing<T>(
        &self,
        reservation: &Reservation,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let renew = async {
            let mut reservation = reservation.clone();
            loop {
                tokio::time::sleep(LEASE / 3).await;
                if self.reserve(&mut reservation).await == Ok(false) {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = renew => None,
        }
    }

    /// Gives a reservation up. If that fails, it lapses by itself.
    pub(crate) async fn release(&self, reservation: Reservation) {
        let _ = self.reserve(&mut Reservation { files: IdSet::new(), ..reservation }).await;
    }
}
