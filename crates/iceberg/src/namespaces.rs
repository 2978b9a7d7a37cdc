//! Namespaces. One exists if the lake log declares it, or if a table's name begins with it.

use std::collections::BTreeSet;

use ledgerline::{Error, TableId};
use ledgerline_format::{Action, Catalog as Names, LogId, NamespaceEdit, Refusal};

use crate::Catalog;
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::any_location;
use crate::names::{self, DEFAULT, NOW, Namespace, When};
use crate::properties::Properties;

/// They are in every checkpoint of the lake log, which every process reads.
const MOST_PROPERTY_BYTES: usize = 16 << 10;
const ATTEMPTS: usize = 8;

/// The tables and namespaces of a lake, at one moment.
pub struct Listing {
    pub tables: Vec<String>,
    names: Names,
}

impl Listing {
    /// The levels of each declared namespace and of each table's. Their prefixes exist too.
    fn leaves(&self) -> impl Iterator<Item = Vec<&str>> {
        let declared = self.names.namespaces.keys().map(|name| name.split('.').collect());
        let implied = self.tables.iter().map(|table| names::split(table).0);
        declared.chain(implied).chain([vec![DEFAULT]])
    }

    pub fn children(&self, parent: &[String]) -> BTreeSet<Vec<&str>> {
        let children =
            self.leaves().filter_map(|levels| Some(levels.get(..=parent.len())?.to_vec()));
        children.filter(|child| child[..parent.len()] == *parent).collect()
    }

    pub fn name_of(&self, table: TableId) -> Option<&str> {
        self.names.names.iter().find(|(_, id)| **id == table).map(|(name, _)| name.as_str())
    }

    /// Fails if there is no such namespace.
    pub fn properties(&self, namespace: &Namespace) -> Result<Properties> {
        let levels = &namespace.levels[..];
        if !self.leaves().any(|leaf| leaf.get(..levels.len()).is_some_and(|start| start == levels))
        {
            return Err(Failure::NoNamespace(namespace.name()));
        }
        Ok(self.names.namespaces.get(&namespace.name()).cloned().unwrap_or_default())
    }

    /// Of two names that differ only in case, DuckDB reads and writes whichever it was given first.
    pub fn check_for_duckdb(&self, table: &str, when: &When) -> Result<()> {
        let (levels, name) = names::split(table);
        let namespace = levels.join(".");
        let is_twin = |other: &&String| {
            let (levels, its_name) = names::split(other);
            *other != table
                && its_name.eq_ignore_ascii_case(name)
                && levels.join(".").eq_ignore_ascii_case(&namespace)
        };
        let twin = self.tables.iter().find(is_twin).or_else(|| match when {
            When::Pinned(pin) => {
                self.names.pins.keys().find(|it| *it != pin && it.eq_ignore_ascii_case(pin))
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

fn refusal_of_twin(twin: &str) -> Failure {
    unsupported(format!("DuckDB cannot tell {twin:?} from a name in another case"))
}

impl Catalog {
    pub async fn listing(&self, when: &When) -> Result<Listing> {
        let names = self.lake.logs().lake().refresh().await?.state.catalog.clone();
        let name = match when {
            When::Pinned(name) => name,
            When::At(target) => {
                let tables = names.names_at(target.time())?.keys().cloned().collect();
                return Ok(Listing { tables, names });
            }
        };
        let pin = self.lake.pins().await?.into_iter().find(|pin| pin.name == *name);
        let pin = pin.ok_or_else(|| Failure::NoNamespace(format!("there is no pin {name:?}")))?;
        Ok(Listing { tables: pin.versions.into_keys().collect(), names })
    }

    /// Fails if there is no such namespace.
    pub async fn namespace(&self, namespace: &Namespace) -> Result<Properties> {
        self.listing(&namespace.when).await?.properties(namespace)
    }

    pub async fn create_namespace(&self, namespace: &Namespace, with: &Properties) -> Result<()> {
        self.check_location(with)?;
        let create = |listing: &Listing| match listing.properties(namespace) {
            Ok(_) => Err(Failure::NamespaceExists(namespace.name())),
            Err(_) => Ok(Some(with.clone())),
        };
        self.edit_namespace(namespace, create).await.map(drop)
    }

    /// A table that is created meanwhile is not lost: the namespace lives on in its name.
    pub async fn drop_namespace(&self, namespace: &Namespace) -> Result<()> {
        if namespace.levels == [DEFAULT] {
            return Err(invalid("the default namespace cannot be dropped"));
        }
        let forget = |listing: &Listing| {
            listing.properties(namespace)?;
            let has_tables = listing.tables.iter().any(|table| namespace.member(table).is_some());
            match has_tables || !listing.children(&namespace.levels).is_empty() {
                true => Err(Failure::NotEmpty(namespace.name())),
                false => Ok(None),
            }
        };
        self.edit_namespace(namespace, forget).await.map(drop)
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
        let revise = |listing: &Listing| {
            let mut properties = listing.properties(namespace)?;
            properties.retain(|key, _| !unset.contains(key));
            properties.extend(set.clone());
            Ok(Some(properties))
        };
        self.edit_namespace(namespace, revise).await
    }

    /// Tables would not go there.
    fn check_location(&self, properties: &Properties) -> Result<()> {
        match properties.get("location").is_some_and(|at| *at != any_location(&self.lake)) {
            true => Err(unsupported("the catalog decides where a namespace's tables lie")),
            false => Ok(()),
        }
    }

    /// Asks `edit` again whenever another edit comes first. Gives the properties before its own.
    async fn edit_namespace(
        &self,
        namespace: &Namespace,
        edit: impl Fn(&Listing) -> Result<Option<Properties>>,
    ) -> Result<Properties> {
        if namespace.when != NOW {
            return Err(invalid("the past is read-only"));
        }
        for _ in 0..ATTEMPTS {
            let (listing, name) = (self.listing(&NOW).await?, namespace.name());
            let (from, to) = (listing.names.namespaces.get(&name).cloned(), edit(&listing)?);
            let bytes: usize =
                to.iter().flatten().map(|(key, value)| key.len() + value.len()).sum();
            if bytes > MOST_PROPERTY_BYTES {
                return Err(invalid(format!("properties may take {MOST_PROPERTY_BYTES} bytes")));
            }
            let action = Action::Namespace(NamespaceEdit { name, from: from.clone(), to });
            match self.lake.writer().commit_record(LogId::Lake, action).await? {
                Ok(_) => return Ok(from.unwrap_or_default()),
                Err(Refusal::Outrun) => {}
                Err(refusal) => return Err(ledgerline_commit::explain("the lake", refusal).into()),
            }
        }
        Err(Error::Unavailable("others keep changing the namespace; try again".to_owned()).into())
    }
}
