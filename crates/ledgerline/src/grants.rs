//! Granting and revoking. Only the Iceberg catalog goes by grants: the bucket alone judges this crate.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::explain;
use ledgerline_format::feature::GRANTS;
use ledgerline_format::grants::{
    self as stored, GRANT_CHANGES_KEPT, GrantChange, GrantEdit, Grants, MOST_GRANTS, Privilege,
    Scope,
};
pub use ledgerline_format::grants::{Grantee, Right};
use ledgerline_format::note::Author;
use ledgerline_format::upgrade::Required;
use ledgerline_format::{Action, Catalog, LogId, Refusal, State, layout};
use ledgerline_repair::{PLAN_OUTLASTS_SUSPENSION, is_mending_lake_log};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::namespaces::split;
use crate::{Error, Lake, Result, TableId, Time, invalid};

/// A catalog goes by grants for this long from when it began to read them. A change waits that out.
pub const LEASE: Duration = Duration::from_millis(500);
/// For clocks that run at different rates.
const SLACK: Duration = Duration::from_millis(50);
const _: () =
    assert!(LEASE.saturating_add(SLACK).as_millis() <= PLAN_OUTLASTS_SUSPENSION.as_millis());

/// In the place of its maker's host, this marks a record that makes and revokes the same grants.
const NEVER_STOOD: &str = "(never granted)";

/// What a right is on, by name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum On {
    /// Everything.
    Lake,
    /// Whatever is in the namespace of this name, now or later, or in one within it.
    Namespace(String),
    /// The table that has this name now. The grant follows it through a rename, and ends with its drop.
    Table(String),
}

/// Something that is granted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grant {
    /// A right.
    Right {
        /// Which.
        right: Right,
        /// On what.
        on: On,
        /// For whom.
        to: Grantee,
    },
    /// A place in a group.
    Member {
        /// The group.
        group: String,
        /// Its member.
        user: String,
    },
}

/// A grant as a row of text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GrantRow {
    /// `user` or `group`.
    pub grantee_type: &'static str,
    /// Its name.
    pub grantee: String,
    /// A right, or `member`.
    pub privilege: &'static str,
    /// `lake`, `namespace`, `table` or `group`.
    pub object_type: &'static str,
    /// Its name, or the id of a table that has none any more. None for the lake.
    pub object: Option<String>,
}

/// A grant that was made or revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GrantEvent {
    /// When.
    pub timestamp: Time,
    /// `grant` or `revoke`.
    pub operation: &'static str,
    /// Who did it, by their own account. None if its table was dropped.
    pub user: Option<String>,
    /// On which machine.
    pub host: Option<String>,
    /// Which grant.
    #[serde(flatten)]
    pub grant: GrantRow,
}

/// The right that a word names, in any case.
pub fn right_named(word: &str) -> Result<Right> {
    let right = Right::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(word));
    right.ok_or_else(|| {
        invalid(format!("{word:?} is not read, write, create, manage or impersonate"))
    })
}

impl On {
    /// Each of these.
    pub fn all(tables: Vec<String>, namespaces: Vec<String>, whole_lake: bool) -> Vec<Self> {
        let tables = tables.into_iter().map(Self::Table).chain(whole_lake.then_some(Self::Lake));
        tables.chain(namespaces.into_iter().map(Self::Namespace)).collect()
    }
}

impl Grant {
    /// Each of these rights on each of these, for each user and each group.
    pub fn rights(rights: &[Right], on: &[On], users: &[String], groups: &[String]) -> Vec<Self> {
        let users = users.iter().map(|it| Grantee::User(it.as_str().into()));
        let mut grants = Vec::new();
        for to in users.chain(groups.iter().map(|it| Grantee::Group(it.as_str().into()))) {
            for on in on {
                let each = |&right| Self::Right { right, on: on.clone(), to: to.clone() };
                grants.extend(rights.iter().map(each));
            }
        }
        grants
    }

    /// A place in this group, for each user.
    pub fn members(group: &str, users: &[String]) -> Vec<Self> {
        users.iter().map(|user| Self::Member { group: group.into(), user: user.clone() }).collect()
    }

    fn in_terms_of(&self, catalog: &Catalog) -> Result<stored::Grant> {
        let grant = match self {
            Self::Right { right, on, to } => {
                let scope = match on {
                    On::Lake => Scope::Lake,
                    On::Namespace(name) => Scope::Namespace(name.as_str().into()),
                    On::Table(name) => Scope::Table(catalog.table(name)?),
                };
                (to.clone(), Privilege::Right(scope, *right))
            }
            Self::Member { group, user } => {
                (Grantee::User(user.as_str().into()), Privilege::Member(group.as_str().into()))
            }
        };
        stored::fault_of_grant(&grant).map_or(Ok(grant), |fault| Err(invalid(fault)))
    }
}

impl GrantRow {
    fn new((to, privilege): &stored::Grant, names: &BTreeMap<TableId, &String>) -> Self {
        let (grantee_type, grantee) = match to {
            Grantee::User(name) => ("user", name.to_string()),
            Grantee::Group(name) => ("group", name.to_string()),
        };
        let (privilege, object_type, object) = match privilege {
            Privilege::Member(group) => ("member", "group", Some(group.to_string())),
            Privilege::Right(Scope::Lake, right) => (right.name(), "lake", None),
            Privilege::Right(Scope::Namespace(name), right) => {
                (right.name(), "namespace", Some(name.to_string()))
            }
            Privilege::Right(Scope::Table(id), right) => {
                let name = names.get(id).map_or_else(|| id.to_string(), |it| (*it).clone());
                (right.name(), "table", Some(name))
            }
        };
        Self { grantee_type, grantee, privilege, object_type, object }
    }
}

impl fmt::Display for GrantRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { grantee_type, grantee, privilege, object_type, object } = self;
        let object = object.as_ref().map(|it| format!(" {it:?}")).unwrap_or_default();
        write!(f, "{privilege} on the {object_type}{object} for the {grantee_type} {grantee:?}")
    }
}

fn names_of(catalog: &Catalog) -> BTreeMap<TableId, &String> {
    catalog.names.iter().map(|(name, id)| (*id, name)).collect()
}

/// What an edit adds and removes.
type Lists = (Vec<stored::Grant>, Vec<stored::Grant>);

impl Lake {
    /// Makes all of these grants, or none. They bind a catalog's next request.
    pub async fn grant(&self, grants: &[Grant]) -> Result<()> {
        check_some(grants)?;
        let add = |catalog: &Catalog| {
            let add: Result<_> = grants.iter().map(|it| it.in_terms_of(catalog)).collect();
            Ok((add?, Vec::new()))
        };
        self.edit_grants(&add, false).await?;
        // A catalog looks again before it refuses, but not before it lends keys that only read.
        let may_write = |it: &Grant| match it {
            Grant::Right { right, .. } => right.includes(Right::Write),
            Grant::Member { .. } => true,
        };
        if grants.iter().any(may_write) {
            sleep(LEASE + SLACK).await;
        }
        Ok(())
    }

    /// Lets a user manage a table that it has just created, unless that might undo a revocation.
    pub async fn grant_to_creator(&self, table: TableId, user: Arc<str>) -> Result<()> {
        let add = |catalog: &Catalog| {
            check_creator(catalog, table, &user)?;
            let privilege = Privilege::Right(Scope::Table(table), Right::Manage);
            Ok((vec![(Grantee::User(user.clone()), privilege)], Vec::new()))
        };
        self.edit_grants(&add, false).await
    }

    /// Revokes all of these, or none. Each must stand, so that a mistyped one does not pass for done.
    /// One that does not stand can no longer be made by a call whose outcome was unknown.
    ///
    /// It returns once no catalog goes by them. Keys that were lent last until they expire.
    pub async fn revoke(&self, grants: &[Grant]) -> Result<()> {
        check_some(grants)?;
        let State { required, .. } = &self.logs().lake().refresh().await?.state;
        // A record would end a backup, where no grant holds.
        let may_be_late = required.has(GRANTS) && !self.logs().objects().is_still_backup().await?;
        let absent = Mutex::new(None);
        let remove = |catalog: &Catalog| {
            let all = grants.iter().map(|it| it.in_terms_of(catalog));
            let (standing, missing): Lists =
                all.collect::<Result<Vec<_>>>()?.into_iter().partition(|it| catalog.grants.has(it));
            let row = missing.first().map(|it| GrantRow::new(it, &names_of(catalog)));
            let error = row.map(|row| Error::NotFound(format!("there is no grant of {row}")));
            absent.lock().clone_from(&error);
            match error {
                None => Ok((Vec::new(), standing)),
                // They may be on their way, and only a revocation that takes effect outruns a
                // grant. So one record makes and revokes them.
                Some(_) if may_be_late => Ok((missing.clone(), missing)),
                Some(error) => Err(error),
            }
        };
        // Also after an error, since another may have revoked it a moment ago.
        let outcome = self.edit_grants(&remove, false).await;
        sleep(LEASE + SLACK).await;
        outcome.and(absent.into_inner().map_or(Ok(()), Err))
    }

    /// Puts the grants in force in a backup, in another copy, or after a repair of the lake log.
    pub async fn confirm_grants(&self) -> Result<()> {
        if is_mending_lake_log(self.logs().objects()).await? {
            return Err(invalid(
                "a repair of the lake has not ended: run `ledgerline repair` first",
            ));
        }
        self.edit_grants(&|_| Ok(Lists::default()), true).await
    }

    /// All the grants, by grantee.
    pub async fn grants(&self) -> Result<Vec<GrantRow>> {
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        let names = names_of(catalog);
        Ok(catalog.grants.all().map(|it| GrantRow::new(&it, &names)).collect())
    }

    /// Whether the grants wait to be [confirmed](Self::confirm_grants).
    pub async fn are_grants_suspended(&self) -> Result<bool> {
        let grants = &self.logs().lake().refresh().await?.state.catalog.grants;
        Ok(!self.holds_in_force(grants).await?)
    }

    /// Whether the grants of a head that has just been read were made or confirmed in this very lake.
    /// The answer holds only if that read began less than a [`LEASE`] ago.
    pub async fn holds_in_force(&self, grants: &Grants) -> Result<bool> {
        if grants.site.is_none() {
            return Ok(grants.is_unused());
        }
        let (site, is_mending) =
            futures::try_join!(self.site_of_grants(), is_mending_lake_log(self.logs().objects()))?;
        Ok(site == grants.site && !is_mending)
    }

    /// Waits until no catalog goes by any grant that this head lacks.
    pub(crate) async fn outlast_leases(&self, catalog: &Catalog) {
        if !catalog.grants.is_unused() {
            sleep(LEASE + SLACK).await;
        }
    }

    /// The last 1,024 changes of grants, newest first.
    pub async fn grant_history(&self) -> Result<Vec<GrantEvent>> {
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        let names = names_of(catalog);
        let events = real_changes(&catalog.grants).into_iter().rev().map(|change| {
            let by = change.by.as_ref().map(Author::parts).unwrap_or_default();
            let [user, host] = by.map(|it| it.filter(|it| *it != NEVER_STOOD).map(str::to_owned));
            let operation = if change.is_granted { "grant" } else { "revoke" };
            let grant = GrantRow::new(&change.grant, &names);
            GrantEvent { timestamp: change.time, operation, user, host, grant }
        });
        Ok(events.collect())
    }

    /// What tells this lake from its copies, even from one that has taken its address: that, and the
    /// store's date on its marker. A lake that began as a backup has its first round instead.
    async fn site_of_grants(&self) -> Result<Option<u64>> {
        let site =
            |it: Time| xxh3_64(format!("{}@{}", self.address(), it.0 / 1_000_000).as_bytes());
        Ok(self.logs().objects().founded().await?.map(site))
    }

    /// Asks for the lists again if a revocation comes first.
    async fn edit_grants(
        &self,
        lists: &(dyn Fn(&Catalog) -> Result<Lists> + Sync),
        confirms: bool,
    ) -> Result<()> {
        let (writer, began) = (self.writer(), Instant::now());
        while began.elapsed() < writer.options().timeout {
            let State { catalog, position, required, .. } =
                &self.logs().lake().refresh().await?.state;
            let (add, remove) = lists(catalog)?;
            if !add.is_empty() && catalog.grants.count() + add.len() > MOST_GRANTS {
                return Err(invalid(format!("a lake takes {MOST_GRANTS} grants: use groups")));
            }
            let site = match confirms || catalog.grants.is_unused() {
                true => Some(self.ready_site().await?),
                false => None,
            };
            if !required.has(GRANTS) {
                let reader_features = [GRANTS.to_owned()].into();
                let require = Action::Require(Required { reader_features, ..Required::default() });
                Box::pin(writer.record(LogId::Lake, require)).await?.map_err(refused)?;
            }
            let (seen, mut by) = (*position, writer.author().cloned());
            if !add.is_empty() && add == remove {
                by = Author::new(
                    by.as_ref().and_then(|it| it.parts()[0]).unwrap_or_default(),
                    NEVER_STOOD,
                );
            }
            let edit = Action::Grants(Arc::new(GrantEdit::Change { add, remove, seen, site, by }));
            match Box::pin(writer.commit_record(LogId::Lake, edit)).await? {
                Err(Refusal::Outrun) => {}
                outcome => return outcome.map_err(refused),
            }
        }
        Err(Error::Unavailable("others keep revoking grants; try again".to_owned()))
    }

    /// A first grant may start the lake. One that 0.1.0 started is given its marker here.
    async fn ready_site(&self) -> Result<u64> {
        self.writer().require_writable_lake().await?;
        self.ready().await?;
        if let Some(site) = self.site_of_grants().await? {
            return Ok(site);
        }
        self.logs().objects().mark_lake().await?;
        self.site_of_grants().await?.ok_or_else(|| Error::missing(layout::MARKER))
    }
}

/// Whether a new table may be granted to its creator, by all that has happened since the create.
fn check_creator(catalog: &Catalog, table: TableId, user: &Arc<str>) -> Result<()> {
    let (grants, created) = (&catalog.grants, catalog.named_at(table));
    let name = catalog.name_of(table).filter(|_| catalog.last_unnamed(table).is_none());
    let is_revocation = |it: &GrantChange| {
        matches!(&it.grant, (Grantee::User(from), Privilege::Right(Scope::Table(on), _))
            if from == user && *on == table && !it.is_granted)
    };
    let is_remembered = grants.changes.len() < GRANT_CHANGES_KEPT
        || grants.changes.front().is_some_and(|it| it.time < created);
    let why = match name {
        None => "it has been dropped or renamed since",
        Some(name) if !grants.of(user).allow(Right::Create, &split(name).0, None) => {
            "the right to create it has been revoked since"
        }
        _ if grants.changes.iter().any(is_revocation) => "a right on it has been revoked since",
        _ if !is_remembered => "too many grants have changed since",
        _ => return Ok(()),
    };
    Err(invalid(why))
}

/// Without the grants that one record made and revoked. If another's grant came just before such a
/// record, that has only revoked it, which counts.
fn real_changes(grants: &Grants) -> Vec<&GrantChange> {
    let mut never_stood = BTreeSet::new();
    let is_real = |it: &&GrantChange| match it.by.as_ref().and_then(|by| by.parts()[1]) {
        Some(NEVER_STOOD) if it.is_granted => !never_stood.insert(it.grant.clone()),
        Some(NEVER_STOOD) => !never_stood.remove(&it.grant),
        _ => true,
    };
    grants.changes.iter().filter(is_real).collect()
}

fn check_some(grants: &[Grant]) -> Result<()> {
    if grants.is_empty() {
        Err(invalid("name a right, what it is on, and a user or a group"))
    } else {
        Ok(())
    }
}

fn refused(refusal: Refusal) -> Error {
    explain("what was to be granted", refusal)
}
