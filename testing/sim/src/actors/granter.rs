//! An administrator, who grants and revokes while tables are renamed, dropped and brought back.

use std::sync::Arc;

use ledgerline_commit::explain;
use ledgerline_format::feature::GRANTS;
use ledgerline_format::grants::{Grant, GrantEdit, Grantee, Privilege, Right, Scope};
use ledgerline_format::upgrade::Required;
use ledgerline_format::{Action, Catalog, LogId, Position, Refusal, Result, State};
use tokio::time::sleep;

use super::Client;
use crate::history::{Granting, GrantsRead};

const USERS: [&str; 2] = ["ann", "bob"];

impl Client {
    /// Works until the storm is over.
    pub async fn keep_granting(&self) {
        while self.world.next_step().await {
            self.excuse(match self.world.dice.within(0..10) {
                0 => Box::pin(self.drop_and_undrop()).await,
                1 => Box::pin(self.change_names()).await,
                _ => Box::pin(self.edit_grants()).await,
            });
        }
    }

    /// Writes down the grants of a read that began at this moment, and which names they open to whom.
    pub(super) fn see_grants(&self, began: u64, position: Position, catalog: &Catalog) {
        let readable = USERS.into_iter().flat_map(|user| {
            let rights = catalog.grants.of(&user.into());
            let open = catalog
                .names
                .iter()
                .filter(move |(_, table)| rights.allow(Right::Read, &[], Some(**table)));
            open.map(move |(name, _)| (Grantee::User(user.into()), name.clone()))
        });
        let (held, readable) = (catalog.grants.all().collect(), readable.collect());
        self.world.history().grants_read.push(GrantsRead { began, position, held, readable });
    }

    /// Revokes a grant that stands, or makes one, which may stand already.
    async fn edit_grants(&self) -> Result<()> {
        let (dice, began) = (&self.world.dice, self.world.next_number());
        let State { catalog, position, required, .. } = &self.logs.lake().refresh().await?.state;
        self.see_grants(began, *position, catalog);
        if !required.has(GRANTS) {
            let reader_features = [GRANTS.to_owned()].into();
            let require = Action::Require(Required { reader_features, ..Required::default() });
            let outcome = self.writer.record(LogId::Lake, require).await?;
            outcome.map_err(|refusal| explain(GRANTS, refusal))?;
        }
        if dice.chance(0.3) {
            sleep(self.world.fault_span()).await;
        }
        let standing = dice.pick(&Vec::from_iter(catalog.grants.all()));
        if let Some(grant) = standing.filter(|_| dice.chance(0.4)) {
            return self.send_grants(Vec::new(), vec![grant], *position).await;
        }
        let table = catalog.table(dice.one_of(["a", "b"])).or_else(|_| catalog.table("bank-0"))?;
        let to = Grantee::User(dice.one_of(USERS).into());
        let grant = (to, Privilege::Right(Scope::Table(table), Right::Read));
        self.send_grants(vec![grant], Vec::new(), *position).await
    }

    async fn send_grants(&self, add: Vec<Grant>, remove: Vec<Grant>, seen: Position) -> Result<()> {
        // No rule of the log looks at the site, so it serves to tell each call from the others.
        let site = Some(self.world.next_number());
        let saved = if add.is_empty() { "grant: revoked" } else { "grant: made" };
        let edit = Arc::new(GrantEdit::Change { add, remove, seen, site, by: None });
        self.process.trace(format_args!("sends {edit:?}"));
        let number = self.world.history().grantings.len();
        self.world.history().grantings.push(Granting { edit: edit.clone(), answer: None });
        let result = self.writer.commit_record(LogId::Lake, Action::Grants(edit)).await;
        if self.is_told_no(&result) || result.is_ok() {
            let answer = (self.world.next_number(), matches!(result, Ok(Ok(()))));
            self.world.history().grantings[number].answer = Some(answer);
        }
        self.world.count(match result? {
            Ok(()) => saved,
            Err(Refusal::Outrun) => "grant: outrun by a revocation",
            Err(Refusal::NoTable) => "grant: its table was gone",
            Err(refusal) => return Err(explain(GRANTS, refusal)),
        });
        Ok(())
    }
}
