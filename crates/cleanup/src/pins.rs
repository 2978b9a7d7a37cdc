//! Named pins: one pin in each table's log, and then their name in the lake log.
//!
//! A name therefore always stands for versions that are all held. Pins that never got their name,
//! because their maker died, are released by cleanup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_commit::{Sent, Writer, explain};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Error, LogId, NamedPin, Pin, Pinned, Refusal, Result, TableId, Time, Version, codec,
    is_valid_name,
};
use ledgerline_log::{Logs, Lookup, Need, Target, View};

use crate::nameless::NAMING_GRACE;
use crate::table::SKEW;

const TABLES_AT_ONCE: usize = 32;
/// Each try after the first needs cleanup to have retired yet another checkpoint.
const TRIES: usize = 5;
const RENEWALS: usize = 3;

/// Keeps these versions of these named tables readable for `lifetime`, under a name.
pub async fn pin(
    writer: &Writer,
    name: &str,
    views: &BTreeMap<String, View>,
    lifetime: Duration,
) -> Result<NamedPin> {
    if !is_valid_name(name) {
        let advice = "use letters, digits, '_', '-' and '.', and start with a letter";
        return Err(Error::InvalidInput(format!("{name:?} is not a valid pin name: {advice}")));
    }
    views.values().try_for_each(|view| view.definition.check_writable())?;
    let objects = writer.objects();
    // In this order, for the replies tell a machine that was suspended to read the clock again.
    let lake = writer.logs().lake().refresh().await?;
    writer.require_writable_lake().await?;
    objects.prepare_to_write().await?;
    match lake.state.catalog.pins.get(name) {
        Some(old) if !objects.has_passed(old.expires).await => return Err(name_taken(name)),
        Some(old) => forget(writer, name, old).await?,
        None => {}
    }
    let mut named = pin_until(writer, name, views, objects.now_or_later() + lifetime, None).await?;
    // A lifetime runs from when the pin has landed. So one whose making was held up is made again.
    let mut margin = Duration::ZERO;
    for _ in 0..RENEWALS {
        let _ = objects.prepare_to_stamp().await;
        let due = objects.now_or_later() + lifetime;
        let lost = due.since(named.expires);
        if lost <= SKEW.max(lifetime / 1000) {
            break;
        }
        match pin_until(writer, name, views, due + margin, Some(named.id)).await {
            Ok(renewed) => {
                // If this fails, the old pins lapse before the new.
                let _ = release(writer, &std::mem::replace(&mut named, renewed)).await;
            }
            Err(error) if named.expires > objects.now_or_later() => {
                tracing::warn!(%error, "a pin ends early by as long as it took to make");
                break;
            }
            Err(error) => {
                let what = format!("the pin {name:?} lapsed while it was being made ({error})");
                return Err(Error::Indeterminate(what));
            }
        }
        margin += lost.min(lifetime);
    }
    Ok(named)
}

async fn pin_until(
    writer: &Writer,
    name: &str,
    views: &BTreeMap<String, View>,
    expires: Time,
    renews: Option<u64>,
) -> Result<NamedPin> {
    let id = writer.objects().env().random();
    let tables = views.iter().map(|(name, view)| (name.clone(), (view.table, view.mark.version)));
    let times = views.values().map(|view| (view.table, view.mark.time)).collect();
    let named_by = Some(writer.objects().now_or_later() + NAMING_GRACE);
    let requests = views.values().filter_map(|view| Some((view.table, view.tail.last()?.request)));
    let (tables, requests) = (tables.collect(), requests.collect());
    let named = NamedPin { id, expires, tables, times, requests, renews, named_by };

    let pins = Vec::from_iter(views.iter().map(|(name, view)| pin_one(writer, name, view, &named)));
    let pinned: Vec<_> = stream::iter(pins).buffered(TABLES_AT_ONCE).collect().await;
    let error = match pinned.into_iter().find_map(Result::err) {
        Some(error) => error,
        None => {
            let naming = Action::NamePin(name.to_owned(), Box::new(named.clone()));
            match writer.commit_record(LogId::Lake, naming).await {
                Ok(Ok(_)) => {
                    writer.logs().relabel(name, Some(&named)).await;
                    return Ok(named);
                }
                Ok(Err(Refusal::NameTaken(_))) => name_taken(name),
                Ok(Err(refusal)) => explain("the lake", refusal),
                // The name may still land, so the pins have to stay.
                Err(unknown @ Error::CommitUnknown(_)) => return Err(unknown),
                Err(error) => error,
            }
        }
    };
    if let Err(error) = release(writer, &named).await {
        tracing::warn!(%error, "a pin that got no name is left for cleanup to release");
    }
    Err(error)
}

/// Releases a pin. Later cleanup deletes what only it held.
pub async fn unpin(writer: &Writer, name: &str) -> Result<()> {
    unpin_where(writer, name, None).await
}

/// The same, but if an id is given, not another pin that has taken the name.
pub async fn unpin_where(writer: &Writer, name: &str, id: Option<u64>) -> Result<()> {
    let lake = writer.logs().lake().refresh().await?;
    let named = lake.state.catalog.pins.get(name).filter(|pin| id.is_none_or(|id| id == pin.id));
    let named = named.ok_or_else(|| no_such_pin(name))?;
    Sent::begin_steps();
    // The name goes first, so that it never stands for versions which are no longer held.
    forget(writer, name, named).await?;
    // A maker that died amid a renewal has left its earlier pins too.
    for id in named.renews.into_iter().chain([named.id]) {
        release(writer, &NamedPin { id, ..named.clone() }).await.map_err(|error| {
            Error::Indeterminate(format!(
                "the pin {name:?} is gone, but some of its tables may keep their versions until a \
                 vacuum releases them ({error})"
            ))
        })?;
    }
    Ok(())
}

/// The pins whose lifetime is not over, by name.
pub async fn pins(logs: &Logs) -> Result<BTreeMap<String, NamedPin>> {
    let (lake, mut pins) = (logs.lake().refresh().await?, BTreeMap::new());
    logs.objects().prepare_to_judge().await?;
    let now = logs.objects().now_to_expire_by();
    for (name, pin) in &lake.state.catalog.pins {
        if pin.expires > now || !logs.objects().has_passed(pin.expires).await {
            pins.insert(name.clone(), pin.clone());
        }
    }
    Ok(pins)
}

/// One pin. Its tables can be read by the versions that it gives.
pub async fn pin_named(logs: &Logs, name: &str) -> Result<NamedPin> {
    let lake = logs.look_up(Lookup::of(name)).await?;
    logs.objects().prepare_to_judge().await?;
    match lake.state.catalog.pins.get(name) {
        Some(pin) if !logs.objects().has_passed(pin.expires).await => Ok(pin.clone()),
        Some(_) => Err(Error::Expired(format!("the lifetime of the pin {name:?} is over"))),
        None => Err(no_such_pin(name)),
    }
}

/// One table of a pin. The log stands in for a pin that has been released, or cannot be read.
pub async fn view_of_pin(
    logs: &Logs,
    named: &NamedPin,
    table: TableId,
    version: Version,
) -> Result<View> {
    let view = logs.view_pinned(table, version, named.id).await?;
    // A log that has gone on without its last segments gives their versions' numbers again.
    let gone = || {
        let why = "it was released, or lost with its table's log";
        Error::Expired(format!("the pin no longer holds version {version}: {why}"))
    };
    if named.times.get(&table).is_some_and(|time| *time != view.mark.time) {
        return Err(gone());
    }
    let is_held = view.base.pin.as_ref().is_some_and(|pin| pin.id == named.id);
    if is_held || is_in_log(logs, named, table).await? {
        return Ok(view);
    }
    let request = named.requests.get(&table).ok_or_else(gone)?;
    let commits = view.commits_in(version..=version).await?.try_concat().await?;
    if commits.iter().any(|commit| commit.request == *request) { Ok(view) } else { Err(gone()) }
}

/// Whether a table's log has the pin, in force or released. Then it has lost no version before it.
pub async fn is_in_log(logs: &Logs, named: &NamedPin, table: TableId) -> Result<bool> {
    let state = &logs.log(table).head(Need::Whole).await?.state.table;
    Ok(state.pins.contains_key(&named.id) || state.released.contains_key(&named.id))
}

/// Pins one table at this view, as its share of a named pin.
pub async fn pin_one(writer: &Writer, name: &str, view: &View, named: &NamedPin) -> Result<()> {
    let (table, version) = (view.table, view.mark.version);
    let mut view = view.clone();
    let mut error = explain(name, Refusal::Outrun);
    for _ in 0..TRIES {
        match materialise(writer.logs(), &view, named).await {
            Ok(pin) => match writer.record(table.into(), Action::Pin(pin)).await? {
                Ok(_) => return Ok(()),
                Err(refusal) => error = explain(name, refusal),
            },
            Err(damage @ Error::Corrupt { .. }) => error = damage,
            Err(other) => return Err(other),
        }
        // Cleanup may have retired what the view stood on, and left the version itself.
        view = writer.logs().view(table, Target::Version(version)).await?;
    }
    Err(error)
}

/// Writes what a reader needs to do without the log.
async fn materialise(logs: &Logs, view: &View, named: &NamedPin) -> Result<Pin> {
    let NamedPin { id, expires, named_by, .. } = *named;
    if let Some(pin) = &view.base.pin {
        return Ok(Pin { id, expires, named_by, ..pin.clone() });
    }
    let (objects, View { table, mark, base, .. }) = (logs.objects(), view);
    let snapshot = objects.unique_name_after(
        (*table).into(),
        base.checkpoint.map(|c| c.root.stamp).unwrap_or_default(),
    );
    let manifest = Arc::new(logs.manifests().scrub(*table, &base.manifest, &view.tail).await?);
    let pinned =
        Pinned { table: *table, mark: *mark, definition: view.definition.clone(), manifest };
    let key = layout::file((*table).into(), Area::Checkpoints, snapshot);
    objects.put(&key, codec::encode(&pinned), Hedging::Normal).await?;
    Ok(Pin {
        id,
        mark: *mark,
        expires,
        snapshot,
        base: base.checkpoint.map_or(0, |c| c.number),
        named_by,
    })
}

async fn release(writer: &Writer, named: &NamedPin) -> Result<()> {
    let unpin = async |table: TableId| match writer
        .record(table.into(), Action::Unpin(named.id))
        .await
    {
        Ok(outcome) => outcome.map(drop).map_err(|refusal| explain(&table.to_string(), refusal)),
        // If a damaged table is mended, cleanup releases its pin for having no name.
        Err(Error::NotFound(_) | Error::Corrupt { .. }) => Ok(()),
        Err(error) => Err(error),
    };
    let unpins = Vec::from_iter(named.tables.values().map(|(table, _)| unpin(*table)));
    stream::iter(unpins).buffered(TABLES_AT_ONCE).try_collect().await
}

async fn forget(writer: &Writer, name: &str, named: &NamedPin) -> Result<()> {
    let doubt = || format!("the pin {name:?} may or may not have been released: unpin it again");
    let forget = Action::ForgetPin(name.to_owned(), named.id);
    let outcome = writer.record_or_doubt(LogId::Lake, forget, doubt).await?;
    writer.logs().relabel::<NamedPin>(name, None).await;
    outcome.map_err(|refusal| explain("the lake", refusal))
}

fn name_taken(name: &str) -> Error {
    Error::AlreadyExists(format!("there is a pin named {name:?} already: unpin it first"))
}

fn no_such_pin(name: &str) -> Error {
    Error::NotFound(format!("there is no pin named {name:?}"))
}
