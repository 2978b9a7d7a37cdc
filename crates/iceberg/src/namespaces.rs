//! A lake's [namespaces](ledgerline::namespaces), with the protocol's errors.

use std::collections::BTreeSet;
use std::ops::Deref;

use ledgerline::namespaces::{self, split};
use ledgerline::{Error, TableId};

use crate::Catalog;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::any_location;
use crate::names::{NOW, Namespace, When};
use crate::properties::Properties;

/// The tables, views and namespaces of a lake, at one moment.
pub struct Listing(namespaces::Listing);

impl Deref for Listing {
    type Target = namespaces::Listing;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Listing {
    pub fn name_of(&self, table: TableId) -> Option<&str> {
        self.catalog.name_of(table)
    }

    /// Fails if there is no such namespace.
    pub fn properties(&self, namespace: &Namespace) -> Result<Properties> {
        self.0.properties(&namespace.levels).ok_or_else(|| Failure::NoNamespace(namespace.name()))
    }

    /// Of two names that differ only in case, DuckDB reads and writes whichever it was given first.
    pub fn check_for_duckdb(&self, table: &str, when: &When) -> Result<()> {
        let (levels, name) = split(table);
        let namespace = levels.join(".");
        let is_twin = |other: &&String| {
            let (levels, its_name) = split(other);
            *other != table
                && its_name.eq_ignore_ascii_case(name)
                && levels.join(".").eq_ignore_ascii_case(&namespace)
        };
        let twin = self.tables.iter().find(is_twin).or_else(|| match when {
            When::Pinned(pin) => {
                self.catalog.pins.keys().find(|it| *it != pin && it.eq_ignore_ascii_case(pin))
            }
            When::At(_) => None,
        });
        twin.map_or(Ok(()), |twin| Err(refusal_of_twin(twin)))
    }

    /// It would create a table in whichever of two such namespaces it had met first.
    pub fn check_namespace_for_duckdb(&self, namespace: &Namespace) -> Result<()> {
        let name = namespace.name();
        let mut others =
            self.leaves().filter_map(|it| Some(it.get(..namespace.levels.len())?.join(".")));
        let twin = others.find(|other| *other != name && other.eq_ignore_ascii_case(&name));
        twin.map_or(Ok(()), |twin| Err(refusal_of_twin(&twin)))
    }
}

fn no_pin(name: &str) -> Failure {
    Failure::NoNamespace(format!("there is no pin {name:?}"))
}

fn refusal_of_twin(twin: &str) -> Failure {
    unsupported(format!("DuckDB cannot tell {twin:?} from a name in another case"))
}

impl Catalog {
    /// What the caller may see.
    pub async fn listing(&self, when: &When) -> Result<Listing> {
        let catalog = self.lake.logs().lake().refresh().await?.state.catalog.clone();
        let names = match when {
            When::At(target) => Vec::from_iter(catalog.names_at(target.time())?),
            When::Pinned(name) => {
                let pins = self.lake.pins().await?;
                let pin = catalog.pins.get(name).filter(|_| pins.iter().any(|it| it.name == *name));
                let tables = pin.ok_or_else(|| no_pin(name))?.tables.iter();
                tables.map(|(name, (id, _))| (name.clone(), *id)).collect()
            }
        };
        let listing = Listing(self.visible(catalog, names).await?);
        match when {
            When::Pinned(name) if !listing.catalog.pins.contains_key(name) => Err(no_pin(name)),
            _ => Ok(listing),
        }
    }

    /// Fails if there is no such namespace.
    pub async fn namespace(&self, namespace: &Namespace) -> Result<Properties> {
        self.listing(&namespace.when).await?.properties(namespace)
    }

    pub async fn create_namespace(&self, namespace: &Namespace, with: &Properties) -> Result<()> {
        self.check_location(with)?;
        let name = writable(namespace)?;
        self.lake.create_namespace(&name, with).await.map_err(|error| match error {
            Error::AlreadyExists(_) => Failure::NamespaceExists(name),
            error => error.into(),
        })
    }

    pub async fn drop_namespace(&self, namespace: &Namespace) -> Result<()> {
        let name = writable(namespace)?;
        self.lake.drop_namespace(&name).await.map_err(|error| match error {
            Error::NotFound(_) => Failure::NoNamespace(name),
            Error::AlreadyExists(_) => Failure::NotEmpty(name),
            error => error.into(),
        })
    }

    /// Gives the properties that it had before.
    pub async fn set_namespace(
        &self,
        namespace: &Namespace,
        set: &Properties,
        unset: &BTreeSet<String>,
    ) -> Result<Properties> {
        if let Some(key) = unset.iter().find(|key| set.contains_key(*key)) {
            return Err(Failure::SetAndRemoved(key.clone()));
        }
        self.check_location(set)?;
        let (name, set) = (writable(namespace)?, set.clone().into_iter());
        let removed = unset.iter().map(|key| (key.clone(), None));
        let given = set.map(|(key, value)| (key, Some(value))).chain(removed).collect();
        self.lake.configure_namespace(&name, &given).await.map_err(|error| match error {
            Error::NotFound(_) => Failure::NoNamespace(name),
            error => error.into(),
        })
    }

    /// Tables would not go there.
    fn check_location(&self, properties: &Properties) -> Result<()> {
        match properties.get("location").is_some_and(|at| *at != any_location(&self.lake)) {
            true => Err(unsupported("the catalog decides where a namespace's tables lie")),
            false => Ok(()),
        }
    }
}

fn writable(namespace: &Namespace) -> Result<String> {
    (namespace.when == NOW)
        .then(|| namespace.name())
        .ok_or_else(|| invalid("the past is read-only"))
}
