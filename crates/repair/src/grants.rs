//! Suspending the grants of a lake whose log has lost segments, since one may have held a revocation.

use ledgerline_format::grants::GrantEdit;
use ledgerline_format::{Action, LogId, Record, RequestId, Result, Time};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;

use super::Repair;

impl Repair {
    /// The record has all the grants, so that whoever replays a gap's fillers ends with the same as
    /// whoever begins at a later checkpoint.
    pub(super) async fn suspend_grants(&mut self) -> Result<()> {
        if !self.shortened.contains(&LogId::Lake) {
            return Ok(());
        }
        // Its own, so that it begins at the newest checkpoint.
        let head = Logs::new(self.logs.objects().clone(), Shape::USUAL).lake().refresh().await?;
        let grants = &head.state.catalog.grants;
        if grants.is_unused() {
            return Ok(());
        }
        let id = RequestId { stamp: Time::default(), ..self.writer.new_txn().request };
        let action = Action::Grants(GrantEdit::Suspend(grants.clone()).into());
        let record = Record::Accepted { id, action, part: None, time: None };
        self.append(LogId::Lake, &head, vec![record]).await?;
        self.did(
            "all grants are suspended, as a revocation may be lost: check `ledgerline grants`, and \
             then run it with --confirm"
                .to_owned(),
        );
        Ok(())
    }
}
