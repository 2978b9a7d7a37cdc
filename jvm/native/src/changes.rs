//! The changes between versions, and subscriptions to them.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline::{ChangeSplit, Changes, Error, Lake, SubscribeOptions, Subscription, Version};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::c_data::SchemaAt;
use crate::edits::Bound;
use crate::failure::{Failure, Result};
use crate::handles::{Handle, Held};
use crate::read::Cursor;
use crate::runtime::{Caller, Job};
use crate::table::Named;
use crate::values::{Blob, blob};

impl Held for Changes {
    const NAME: &str = "range of changes";
}

pub struct Subscribed {
    subscription: Arc<tokio::sync::Mutex<Subscription>>,
    /// A wait goes on between calls, or else one who polls with short timeouts would never be answered.
    waiting: Mutex<Option<Job<Step>>>,
}

/// The changes that some commits made, if any, and the last of their versions.
type Step = (Option<Changes>, Version);

impl Held for Subscribed {
    const NAME: &str = "subscription";
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Between {
        table: Named,
        after: Version,
        through: Option<Version>,
        old_rows: bool,
    },
    Subscribe {
        table: Named,
        after: Option<Version>,
        old_rows: bool,
        columns: Option<Vec<String>>,
    },
    Poll {
        subscription: Handle<Subscribed>,
        timeout: Duration,
        accepted: Version,
    },
    Schema {
        changes: Handle<Changes>,
        schema: SchemaAt,
    },
    Open {
        changes: Handle<Changes>,
        schema: SchemaAt,
    },
    Splits {
        changes: Handle<Changes>,
        target_bytes: u64,
    },
    RequireUniqueKeys {
        changes: Handle<Changes>,
    },
    FirstNonAppend {
        changes: Handle<Changes>,
    },
    Limited {
        changes: Handle<Changes>,
        most_bytes: u64,
    },
    OpenSplit {
        lake: Handle<Lake>,
        split: Blob,
        by_key: bool,
        wanted: Option<SchemaAt>,
        schema: SchemaAt,
    },
    PlannedBy {
        changes: Handle<Changes>,
        to: Bound,
        columns: Vec<String>,
        accepted: Version,
    },
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Between { table: named, after, through, old_rows } => {
                let table = named.table()?;
                let changes = caller.wait(async move { table.changes(after, through).await })?;
                hold(&named.lake, changes.with_old_rows(old_rows))
            }
            Self::Subscribe { table: named, after, old_rows, columns } => {
                let table = named.table()?;
                let options = SubscribeOptions { after, name: None, old_rows };
                let subscription =
                    caller.wait(async move { table.subscribe_to(columns, options).await })?;
                let (version, waiting) = (subscription.version(), Mutex::default());
                let held = Subscribed { subscription: Arc::new(subscription.into()), waiting };
                Ok(json!({ "version": version, "handle": named.lake.hold(held)? }))
            }
            Self::Poll { subscription, timeout, accepted } => {
                match subscription.get()?.poll(timeout, accepted, caller)? {
                    Some((Some(changes), _)) => hold(&subscription, changes),
                    step => Ok(step.map(|(_, passed)| passed).into()),
                }
            }
            Self::Schema { changes, schema } => Ok(schema.write(changes.get()?.schema())?.into()),
            Self::Open { changes, schema } => {
                schema.write(changes.get()?.schema())?;
                changes.hold(Cursor::new(changes.get()?.stream()))
            }
            Self::Splits { changes, target_bytes } => {
                let changes = changes.get()?;
                caller.wait(async move {
                    Ok(changes.splits(target_bytes).await?.iter().map(describe).collect())
                })
            }
            Self::RequireUniqueKeys { changes } => {
                let changes = changes.get()?;
                caller.wait(async move { changes.require_unique_keys().await.map(Value::from) })
            }
            Self::FirstNonAppend { changes } => {
                let changes = changes.get()?;
                caller.wait(async move { changes.first_non_append().await.map(Value::from) })
            }
            Self::Limited { changes, most_bytes } => {
                let changes = changes.get()?;
                caller.wait(async move { changes.limited(most_bytes).await.map(Value::from) })
            }
            Self::PlannedBy { changes, to, columns, accepted } => {
                let (changes, planned) = (changes.get()?, to.get()?);
                let plan = async move { changes.planned_by(&planned, &columns, accepted).await };
                hold(&to.lake, caller.wait(plan)?)
            }
            Self::OpenSplit { lake, split, by_key, wanted, schema } => {
                let split = ChangeSplit::from_bytes(&split.0)?;
                let read = if by_key { ChangeSplit::read_by_key } else { ChangeSplit::read };
                Cursor::of_split(
                    &lake,
                    (split.schema(), read(&split, &*lake.get()?)?),
                    wanted,
                    &schema,
                )
            }
        }
    }
}

impl Subscribed {
    fn poll(
        &self,
        timeout: Duration,
        accepted: Version,
        caller: &mut Caller<'_>,
    ) -> Result<Option<Step>> {
        let (mut waiting, subscription) = (self.waiting.lock(), self.subscription.clone());
        let next = async move {
            let mut subscription = subscription.lock().await;
            subscription.accept(accepted);
            Ok((subscription.step().await?, subscription.passed()))
        };
        let job = waiting.get_or_insert_with(|| Job::start(next.boxed()));
        let Some(result) = caller.watch(job, timeout)? else { return Ok(None) };
        *waiting = None;
        match result {
            // That wait began before the version was accepted.
            Err(Failure::Core(Error::ColumnsChanged { version, .. })) if version <= accepted => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

fn hold(owner: &Handle<impl Held>, changes: Changes) -> Result<Value> {
    let (after, through, changed) = (changes.after(), changes.through(), changes.changed_columns());
    let handle = owner.hold(changes)?;
    Ok(json!({ "after": after, "through": through, "changed": changed, "handle": handle }))
}

fn describe(split: &ChangeSplit) -> Value {
    let (first, last) = split.versions().into_inner();
    json!({ "split": blob(split.to_bytes()), "bytes": split.bytes(), "first": first, "last": last })
}
