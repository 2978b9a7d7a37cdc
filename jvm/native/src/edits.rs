//! Statements that workers stage.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use ledgerline::{
    Destination, EditPlan, Expression, Isolation, Lake, OnConflict, Operation, Staged, StagedEdits,
    TableView, Token,
};
use serde::Deserialize;
use serde_json::Value;

use crate::condition::Given;
use crate::failure::{Result, invalid};
use crate::feed::Feed;
use crate::handles::{Handle, Held};
use crate::runtime::Caller;
use crate::table::Named;
use crate::values::{Blob, blob, commit};

impl Held for StagedEdits {
    const NAME: &str = "share";
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Stage {
        to: Bound,
        plan: Plan,
    },
    StageLookups {
        to: Bound,
    },
    UnlistedLookups {
        to: Bound,
    },
    Receive {
        lake: Handle<Lake>,
        share: Blob,
    },
    Commit {
        to: Bound,
        plan: Plan,
        view: Handle<TableView>,
        shares: Vec<Handle<StagedEdits>>,
        sources: Vec<Source>,
    },
    CommitStaged {
        table: Named,
        staged: Vec<Blob>,
        upserted: Option<usize>,
        sources: Vec<Source>,
    },
    DependOn {
        table: Named,
        view: Handle<TableView>,
        range: Option<Given>,
    },
    Create {
        to: Bound,
        shares: Vec<Handle<StagedEdits>>,
        sources: Vec<Source>,
    },
}

/// A destination, and a handle on its lake.
#[derive(Deserialize)]
pub struct Bound {
    pub lake: Handle<Lake>,
    destination: Blob,
}

impl Bound {
    pub fn get(&self) -> Result<Destination> {
        Ok(Destination::from_bytes(&*self.lake.get()?, &self.destination.0)?)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Plan {
    operation: Operation,
    range: Option<Given>,
    checks_keys: bool,
    yields: bool,
    token: Option<Token>,
}

impl Plan {
    fn convert(self) -> Result<EditPlan> {
        let Self { operation, range, checks_keys, yields, token } = self;
        let range = expression(range)?;
        let on_conflict = if yields { OnConflict::Yield } else { OnConflict::Refuse };
        Ok(EditPlan { operation, range, checks_keys, on_conflict, token })
    }
}

#[derive(Deserialize)]
pub struct Source {
    view: Handle<TableView>,
    range: Option<Given>,
    isolation: Isolation,
}

impl Source {
    fn convert(self) -> Result<(TableView, Option<Expression>, Isolation)> {
        Ok((Arc::unwrap_or_clone(self.view.get()?), expression(self.range)?, self.isolation))
    }
}

fn expression(range: Option<Given>) -> Result<Option<Expression>> {
    Ok(range.map(Given::convert).transpose()?.map(|it| Arc::new(it) as Expression))
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Stage { to: bound, plan } => {
                let (to, plan) = (bound.get()?, plan.convert()?);
                bound.lake.hold(Feed::new(|rows| {
                    async move { Ok(blob(to.stage_edits(plan, rows).await?.to_bytes())) }.boxed()
                }))
            }
            Self::StageLookups { to: bound } => {
                let to = bound.get()?;
                bound.lake.hold(Feed::new(|keys| {
                    async move { Ok(blob(to.stage_lookups(keys).await?.to_bytes())) }.boxed()
                }))
            }
            Self::UnlistedLookups { to } => Ok(blob(to.get()?.unlisted_lookups().to_bytes())),
            Self::Receive { lake, share } => {
                lake.hold(caller.wait(async move { StagedEdits::from_bytes(&share.0) })?)
            }
            Self::Commit { to, plan, view, shares, sources } => {
                let (to, plan, view) = (to.get()?, plan.convert()?, view.get()?);
                let shares = held(shares)?;
                let sources = sources.into_iter().map(Source::convert).try_collect()?;
                caller.wait(async move {
                    to.commit_edits_from(sources, plan, &view, shares).await.map(commit)
                })
            }
            Self::CommitStaged { table, staged, sources, upserted } => {
                let table = table.table()?;
                let staged = staged.iter().map(|it| Staged::from_bytes(&it.0)).try_collect()?;
                let sources = sources.into_iter().map(Source::convert).try_collect()?;
                caller.wait(async move {
                    table.commit_from(sources, staged, upserted).await.map(commit)
                })
            }
            Self::DependOn { table, view, range } => {
                let table = table.joined()?.ok_or_else(|| invalid("this needs a transaction"))?;
                let (view, range) = (Arc::unwrap_or_clone(view.get()?), expression(range)?);
                caller.wait(async move { table.depend_on(view, range).await.map(Value::from) })
            }
            Self::Create { to, shares, sources } => {
                let (to, shares) = (to.get()?, held(shares)?);
                let sources = sources.into_iter().map(Source::convert).try_collect()?;
                caller.wait(async move { to.create_from(sources, shares).await.map(commit) })
            }
        }
    }
}

fn held(shares: Vec<Handle<StagedEdits>>) -> Result<Vec<StagedEdits>> {
    shares.into_iter().map(|it| it.get().map(Arc::unwrap_or_clone)).try_collect()
}
