//! Who may do what through the Iceberg catalog. It is part of the lake log's state.
//!
//! No table's log has any of it, so no restore of a table changes it, and today's grants judge every
//! version. A grant names a table by its id, and ends when that table is dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::note::Author;
use crate::{Catalog, Position, Refusal, TableId, Time, is_valid_name, pairs};

/// They are in every checkpoint of the lake log.
pub const MOST_GRANTS: usize = 200_000;
/// So many changes are kept for history.
pub const GRANT_CHANGES_KEPT: usize = 1024;
const LONGEST_NAME: usize = 255;

/// Whom a grant is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grantee {
    /// A principal, by the name in its tokens.
    User(Arc<str>),
    /// All the members of a group.
    Group(Arc<str>),
}

/// What a grant allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// To read every retained version.
    Read,
    /// That, and to change rows.
    Write,
    /// To create tables and namespaces.
    Create,
    /// All of those, and to alter, rename and drop.
    Manage,
    /// To act for any user, as an engine does that authenticates its own.
    Impersonate,
}

impl Right {
    /// All of them.
    pub const ALL: [Self; 5] =
        [Self::Read, Self::Write, Self::Create, Self::Manage, Self::Impersonate];

    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Create => "create",
            Self::Manage => "manage",
            Self::Impersonate => "impersonate",
        }
    }

    /// Whether it allows all that another does.
    pub fn includes(self, other: Self) -> bool {
        match self {
            Self::Manage => other != Self::Impersonate,
            Self::Write => matches!(other, Self::Read | Self::Write),
            _ => self == other,
        }
    }
}

/// What a right is on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Everything.
    Lake,
    /// Whatever is in the namespace of this name, or in one within it. Its levels are joined by dots.
    Namespace(Arc<str>),
    /// One table, under any name.
    Table(TableId),
}

/// What a grantee is given.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Privilege {
    /// All that this group has. Only a user can be a member.
    Member(Arc<str>),
    /// A right.
    Right(Scope, Right),
}

/// One privilege of one grantee.
pub type Grant = (Grantee, Privilege);

/// A record that changes the grants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrantEdit {
    /// Grants and revokes, all at once.
    Change {
        /// What is granted.
        add: Vec<Grant>,
        /// What is revoked.
        remove: Vec<Grant>,
        /// The position of the head that its maker saw. A grant must not undo a later revocation.
        seen: Position,
        /// The new [`Grants::site`].
        site: Option<u64>,
        /// Who made it.
        by: Option<Author>,
    },
    /// A repair's. These take the place of all, and hold nowhere until they are confirmed.
    Suspend(Grants),
}

/// A grant that was made or revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantChange {
    /// When.
    pub time: Time,
    /// By whom. None if its table was dropped.
    pub by: Option<Author>,
    /// False if it was revoked.
    pub is_granted: bool,
    /// Which.
    pub grant: Grant,
}

/// A lake's grants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    #[serde(with = "pairs")]
    held: OrdMap<Grantee, Arc<BTreeSet<Privilege>>>,
    /// The one place where they hold. Anywhere else this log is a copy, which may lack a revocation.
    pub site: Option<u64>,
    /// Where the last was revoked.
    revoked_at: Position,
    /// The last changes, oldest first.
    pub changes: Vector<GrantChange>,
}

impl Grants {
    /// Whether there has never been one.
    pub fn is_unused(&self) -> bool {
        self.changes.is_empty() && self.site.is_none()
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.held.values().map(|it| it.len()).sum()
    }

    pub(crate) fn grantees(&self) -> usize {
        self.held.len()
    }

    /// All of them, by grantee.
    pub fn all(&self) -> impl Iterator<Item = Grant> {
        self.held.iter().flat_map(|(to, all)| all.iter().map(|it| (to.clone(), it.clone())))
    }

    /// Whether this very grant stands.
    pub fn has(&self, (to, privilege): &Grant) -> bool {
        self.held.get(to).is_some_and(|it| it.contains(privilege))
    }

    /// What a user has been granted, and its groups.
    pub fn of(&self, user: &Arc<str>) -> Rights {
        let own = self.held.get(&Grantee::User(user.clone()));
        let groups = own.into_iter().flat_map(|it| it.iter()).map_while(|it| match it {
            Privilege::Member(group) => Some(Grantee::Group(group.clone())),
            Privilege::Right(..) => None,
        });
        Rights(groups.filter_map(|it| self.held.get(&it)).chain(own).cloned().collect())
    }

    pub(crate) fn apply(&mut self, edit: &GrantEdit, position: Position, time: Time) {
        match edit {
            GrantEdit::Change { add, remove, site, by, .. } => {
                self.site = site.or(self.site);
                for (grants, is_granted) in [(add, true), (remove, false)] {
                    for grant in grants.iter().cloned() {
                        self.set(GrantChange { time, by: by.clone(), is_granted, grant }, position);
                    }
                }
            }
            GrantEdit::Suspend(all) => *self = Self { site: None, ..all.clone() },
        }
    }

    /// Revokes those on a table that has been dropped, so that an undrop brings none back.
    pub(crate) fn forget_table(&mut self, table: TableId, position: Position, time: Time) {
        let on = |right| Privilege::Right(Scope::Table(table), right);
        for (to, all) in &self.held.clone() {
            for privilege in all.range(on(Right::Read)..=on(Right::Impersonate)) {
                let grant = (to.clone(), privilege.clone());
                self.set(GrantChange { time, by: None, is_granted: false, grant }, position);
            }
        }
    }

    fn set(&mut self, change: GrantChange, position: Position) {
        if self.has(&change.grant) == change.is_granted {
            return;
        }
        let (to, privilege) = &change.grant;
        let held = Arc::make_mut(self.held.entry(to.clone()).or_default());
        if change.is_granted {
            held.insert(privilege.clone());
        } else {
            held.remove(privilege);
            self.revoked_at = position;
        }
        if held.is_empty() {
            self.held.remove(to);
        }
        self.changes.push_back(change);
        if self.changes.len() > GRANT_CHANGES_KEPT {
            self.changes.pop_front();
        }
    }
}

/// All that one user has been granted.
#[derive(Clone, Debug, Default)]
pub struct Rights(Vec<Arc<BTreeSet<Privilege>>>);

impl Rights {
    /// Whether it has a right in the namespace with these levels, or on this table.
    pub fn allow(&self, right: Right, namespace: &[&str], table: Option<TableId>) -> bool {
        let around =
            (1..=namespace.len()).map(|n| Scope::Namespace(namespace[..n].join(".").into()));
        let mut scopes = table.map(Scope::Table).into_iter().chain([Scope::Lake]).chain(around);
        scopes.any(|scope| {
            let on = |right| Privilege::Right(scope.clone(), right);
            let mut held =
                self.0.iter().flat_map(|it| it.range(on(Right::Read)..=on(Right::Impersonate)));
            held.any(|it| matches!(it, Privilege::Right(_, held) if held.includes(right)))
        })
    }
}

/// Why a grant makes no sense, if it makes none.
pub fn fault_of_grant((to, privilege): &Grant) -> Option<&'static str> {
    let is_name = |name: &str| {
        (1..=LONGEST_NAME).contains(&name.len())
            && name.trim() == name
            && !name.contains(char::is_control)
    };
    let (Grantee::User(name) | Grantee::Group(name)) = to;
    let bad_name = "a user or a group has a name of 1 to 255 bytes, with no space at either end";
    Some(match privilege {
        _ if !is_name(name) => bad_name,
        Privilege::Member(group) if !is_name(group) => bad_name,
        Privilege::Member(_) if matches!(to, Grantee::Group(_)) => "a group has only users in it",
        Privilege::Right(Scope::Namespace(name), _) if !name.split('.').all(is_valid_name) => {
            "no namespace can have that name"
        }
        Privilege::Right(Scope::Table(_), Right::Create) => {
            "create is granted on a namespace or on the lake"
        }
        Privilege::Right(Scope::Namespace(_) | Scope::Table(_), Right::Impersonate) => {
            "impersonate is granted on the lake"
        }
        _ => return None,
    })
}

impl Catalog {
    /// A committer's test of an edit.
    pub(crate) fn check_grants(&self, edit: &GrantEdit) -> Result<(), Refusal> {
        let GrantEdit::Change { add, seen, .. } = edit else { return Err(Refusal::Malformed) };
        let is_gone = |(_, privilege): &Grant| match privilege {
            Privilege::Right(Scope::Table(id), _) => {
                !self.knows(*id) || self.dropped.contains_key(id)
            }
            _ => false,
        };
        if add.is_empty() {
            Ok(())
        } else if add.iter().any(|it| fault_of_grant(it).is_some())
            || self.grants.count() + add.len() > MOST_GRANTS
        {
            Err(Refusal::Malformed)
        } else if add.iter().any(is_gone) {
            Err(Refusal::NoTable)
        } else if self.grants.revoked_at > *seen {
            Err(Refusal::Outrun)
        } else {
            Ok(())
        }
    }
}
