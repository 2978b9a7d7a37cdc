//! Suspending the grants of a lake whose log has lost segments, since one may have held a revocation.

use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::grants::GrantEdit;
use ledgerline_format::{Action, LogId, Record, RequestId, Result, Time};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;

use super::{Plan, Repair};

/// A plan stays for so long after the grants are suspended. So whoever finds none, this soon after
/// it began to read the lake log's head, has not read a head from between the two.
pub const PLAN_OUTLASTS_SUSPENSION: Duration = Duration::from_millis(550);

/// Whether a repair has begun to make the lake log readable without some segments, and has not ended.
/// It may not have come to suspend the grants.
pub async fn is_mending_lake_log(objects: &Objects) -> Result<bool> {
    let plan = Plan::read(objects, async { Ok(Default::default()) }).await?;
    Ok(plan.is_some_and(|it| it.shortened.contains(&LogId::Lake)))
}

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
        if !self.is_rehearsal {
            tokio::time::sleep(PLAN_OUTLASTS_SUSPENSION).await;
        }
        self.did(
            "all grants are suspended, as a revocation may be lost: check `ledgerline grants`, and \
             then run it with --confirm"
                .to_owned(),
        );
        Ok(())
    }
}
