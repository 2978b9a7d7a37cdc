//! Judging a user by today's grants. Whatever it may not read is, to it, not there.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline::grants::Right;
use ledgerline::namespaces::{Listing, split};
use ledgerline::{Error, TableId};
use ledgerline_access::{Use, upload_folder};
use ledgerline_bucket::Hedging;
use ledgerline_format::grants::Rights;
use ledgerline_format::{Catalog as Names, layout};

use super::callers::User;
use super::lease::Leased;
use crate::Catalog;
use crate::failure::{Failure, Result};
use crate::names::{NOW, When};

const SUSPENDED: &str = "all grants are suspended, since this lake is a copy or has been repaired: \
                         its administrator must check them, and run `ledgerline grants --confirm`";

/// One user's rights, by one head of the lake log.
struct Standing<'a> {
    names: &'a Names,
    user: &'a User,
    rights: Rights,
}

impl<'a> Standing<'a> {
    fn new(names: &'a Names, user: &'a User) -> Result<Self> {
        if let Some(actor) = &user.actor
            && !names.grants.of(actor).allow(Right::Impersonate, &[], None)
        {
            return Err(Failure::Forbidden(format!("{actor:?} may no longer act for others")));
        }
        Ok(Self { names, user, rights: names.grants.of(&user.name) })
    }

    /// A table is in the namespace of the name that it has today, and a dropped one is in none.
    fn on_table(&self, right: Right, table: TableId, likely_name: &str) -> bool {
        let name = match self.names.names.get(likely_name) == Some(&table) {
            true => Some(likely_name),
            false => self.names.name_of(table),
        };
        let namespace = name.map(|it| split(it).0).unwrap_or_default();
        self.user.only.is_none_or(|only| only == table)
            && self.rights.allow(right, &namespace, Some(table))
    }

    fn in_namespace(&self, right: Right, levels: &[&str]) -> bool {
        self.user.only.is_none() && self.rights.allow(right, levels, None)
    }

    fn require(&self, right: Right, table: TableId, name: &str) -> Result<()> {
        if self.on_table(right, table, name) {
            Ok(())
        } else if self.on_table(Right::Read, table, name) {
            Err(self.refusal(right, &format!("{name:?}")))
        } else {
            Err(hidden(name))
        }
    }

    fn refusal(&self, right: Right, on: &str) -> Failure {
        Failure::Forbidden(format!(
            "{:?} has not been granted {} on {on}",
            self.user.name,
            right.name()
        ))
    }

    fn table_named(&self, name: &str, when: &When) -> Option<TableId> {
        match when {
            When::Pinned(pin) => Some(self.names.pins.get(pin)?.tables.get(name)?.0),
            When::At(_) if *when == NOW => self.names.names.get(name).copied(),
            When::At(target) => self.names.holder(name, target.time()).ok()?,
        }
    }
}

/// The same for a table that does not exist.
fn hidden(name: &str) -> Failure {
    Error::NotFound(format!("there is nothing named {name:?} that you have been granted")).into()
}

fn note_of_staging(table: TableId, day: u64, user: &User) -> String {
    format!("{}staged-{}", layout::cache(table, day), upload_folder(&user.name))
}

/// With a shared token each of these passes, and makes no request.
impl Catalog {
    /// The lease may grant, but only a fresh head refuses, so a new grant binds the next request.
    async fn judge<T>(
        &self,
        trusts_lease: bool,
        rule: impl Fn(&Standing) -> Result<T>,
    ) -> Result<Option<T>> {
        let Some((users, user)) = self.user() else { return Ok(None) };
        if let Some(head) = users.lease.head().filter(|_| trusts_lease)
            && let Ok(found) = Standing::new(&head.state.catalog, user).and_then(|it| rule(&it))
        {
            return Ok(Some(found));
        }
        let Leased { head, is_in_force } = Box::pin(users.lease.renew()).await?;
        if !is_in_force {
            return Err(Failure::Forbidden(SUSPENDED.to_owned()));
        }
        rule(&Standing::new(&head.state.catalog, user)?).map(Some)
    }

    /// The table or view that a name stands for, if the user has this right on it. Only one that is
    /// to be managed is sure to have had that name at some moment of this call.
    pub async fn find(&self, right: Right, name: &str, when: &When) -> Result<Option<TableId>> {
        let find = |standing: &Standing| {
            let table = standing.table_named(name, when).ok_or_else(|| hidden(name))?;
            standing.require(right, table, name).map(|()| table)
        };
        let found = self.judge(right != Right::Manage, find).await;
        self.caller.note(right, name, found.as_ref().ok().copied().flatten(), found.is_ok());
        found
    }

    /// Fails unless the user has this right on a table or a view, which was found by this name.
    pub async fn require(&self, right: Right, table: TableId, name: &str) -> Result<()> {
        let judged = self.judge(true, |it| it.require(right, table, name)).await;
        self.caller.note(right, name, Some(table), judged.is_ok());
        judged.map(drop)
    }

    /// Whether the user also has this right, by the lease alone. To lack it is no refusal.
    pub(super) async fn may(&self, right: Right, table: TableId, name: &str) -> Result<bool> {
        Ok(self.judge(true, |it| Ok(it.on_table(right, table, name))).await?.unwrap_or(true))
    }

    pub(super) async fn require_in(&self, right: Right, levels: &[&str]) -> Result<()> {
        let name = levels.join(".");
        let rule = |it: &Standing| match it.in_namespace(right, levels) {
            true => Ok(()),
            false => Err(it.refusal(right, &format!("the namespace {name:?}"))),
        };
        let judged = self.judge(true, rule).await;
        self.caller.note(right, &name, None, judged.is_ok());
        judged.map(drop)
    }

    pub(super) async fn require_to_act_for(&self, user: &str) -> Result<()> {
        let rule = |it: &Standing| match it.in_namespace(Right::Impersonate, &[]) {
            true => Ok(()),
            false => Err(it.refusal(Right::Impersonate, "the lake")),
        };
        let judged = self.judge(true, rule).await;
        self.caller.note(Right::Impersonate, user, None, judged.is_ok());
        judged.map(drop)
    }

    /// Says whose table this is until it has been created, since a commit names it by its id.
    pub async fn note_staging(&self, table: TableId, name: &str) -> Result<()> {
        let Some((_, user)) = self.user() else { return Ok(()) };
        let objects = self.lake.logs().objects();
        let key = note_of_staging(table, layout::cache_day(objects.now()), user);
        Ok(objects.put(&key, Bytes::from(name.to_owned()), Hedging::Normal).await?)
    }

    /// Fails unless the user may write a table, or has staged it and may still create it.
    pub async fn require_to_fill(&self, table: TableId, name: &str) -> Result<Use> {
        let Some((users, user)) = self.user() else { return Ok(Use::Write) };
        let refusal = match self.judge(true, |it| it.require(Right::Write, table, name)).await {
            Err(refusal) if refusal.is_refusal() => refusal,
            judged => {
                self.caller.note(Right::Write, name, Some(table), judged.is_ok());
                return judged.map(|_| Use::Write);
            }
        };
        let objects = self.lake.logs().objects();
        let today = layout::cache_day(objects.now());
        let look = async |day| {
            objects.get(&note_of_staging(table, day, user), None, Hedging::Normal).await
        };
        let (Leased { head, .. }, new, old) =
            futures::try_join!(users.lease.renew(), look(today), look(today - 1))?;
        match new.or(old).filter(|_| user.only.is_none_or(|it| it == table)) {
            Some(note) if !head.state.catalog.knows(table) => self
                .require_to_name(&String::from_utf8_lossy(&note.bytes))
                .await
                .map(|()| Use::Fill),
            // This may be the repeat of a create, whose first copy has yet to make its grant.
            Some(_) => Err(Failure::Unknown("its table exists, and is not granted to you".into())),
            None => {
                self.caller.note(Right::Write, name, Some(table), false);
                Err(refusal)
            }
        }
    }

    /// Fails unless the user may give this name to a table that it has staged, by that table's token too.
    pub async fn require_to_name(&self, name: &str) -> Result<()> {
        let (levels, namespace) = (split(name).0, split(name).0.join("."));
        let rule = |it: &Standing| match it.rights.allow(Right::Create, &levels, None) {
            true => Ok(()),
            false => Err(it.refusal(Right::Create, &format!("the namespace {namespace:?}"))),
        };
        let judged = self.judge(true, rule).await;
        self.caller.note(Right::Create, &namespace, None, judged.is_ok());
        judged.map(drop)
    }

    /// Lets the user manage what it has just created, unless its namespace's grants do.
    pub async fn grant_to_creator(&self, table: TableId, name: &str) -> Result<()> {
        self.caller.deeds.lock().named = Some(name.to_owned());
        let Some((users, user)) = self.user() else { return Ok(()) };
        let grant = async {
            let has_it = |it: &Standing| Ok(it.rights.allow(Right::Manage, &split(name).0, None));
            if self.judge(true, has_it).await? == Some(false) {
                self.lake.grant_to_creator(table, user.name.clone()).await?;
            }
            Ok(users.lease.renew().await.map(drop)?)
        };
        Box::pin(grant).await.map_err(|error: Failure| {
            Failure::Unknown(format!("{name:?} is created, and may not be granted to you: {error}"))
        })
    }

    /// What the user may see of these names, and of the namespaces and pins of a fresh `catalog`.
    pub async fn visible(
        &self,
        mut catalog: Names,
        mut named: Vec<(String, TableId)>,
    ) -> Result<Listing> {
        let Some((_, user)) = self.user() else { return Ok(Listing::new(catalog, named)) };
        self.judge(true, |_| Ok(())).await?;
        let standing = Standing::new(&catalog, user)?;
        let sees = |levels: &[&str]| {
            [Right::Read, Right::Create].iter().any(|it| standing.in_namespace(*it, levels))
        };
        let mut namespaces = catalog.namespaces.clone();
        namespaces.keys().cloned().collect::<Vec<_>>().into_iter().for_each(|name| {
            if !sees(&Vec::from_iter(name.split('.'))) {
                namespaces.remove(&name);
            }
        });
        // Each namespace is judged once. One that only hidden tables make is there for its creators.
        let mut is_read = BTreeMap::new();
        named.retain(|(name, id)| {
            if catalog.names.get(name) != Some(id) || user.only.is_some() {
                return standing.on_table(Right::Read, *id, name);
            }
            let (levels, member) = split(name);
            let start = &name[..name.len() - member.len()];
            if !is_read.contains_key(start) {
                if sees(&levels) {
                    namespaces.entry(levels.join(".")).or_default();
                }
                is_read.insert(start.to_owned(), standing.in_namespace(Right::Read, &levels));
            }
            is_read[start] || standing.rights.allow(Right::Read, &[], Some(*id))
        });
        let mut pins = catalog.pins.clone();
        for (name, pin) in &catalog.pins {
            if !pin.tables.iter().any(|(name, (id, _))| standing.on_table(Right::Read, *id, name)) {
                pins.remove(name);
            }
        }
        (catalog.namespaces, catalog.pins) = (namespaces, pins);
        Ok(Listing::new(catalog, named))
    }
}
