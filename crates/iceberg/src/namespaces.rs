//! Namespaces. One exists if the lake log declares it, or if a table's name begins with it.

use std::collections::BTreeSet;

use itertools::{Either, Itertools};
use ledgerline::Error;
use ledgerline_format::{Action, Catalog as Names, LogId, NamespaceEdit, Refusal};

use crate::Catalog;
use crate::failure::{Failure, Result, invalid};
use crate::names::{self, DEFAULT, NOW, Namespace, When};
use crate::properties::Properties;

/// They are in every checkpoint of the lake log, which every process reads.
const MOST_PROPERTY_BYTES: usize = 16 << 10;
const ATTEMPTS: usize = 8;

/// The tables, views and namespaces of a lake, at one moment.
pub struct Listing {
    pub tables: Vec<String>,
    pub views: Vec<String>,
    names: Names,
}

impl Listing {
    /// The levels of each declared namespace and of each table's. Their prefixes exist too.
    fn leaves(&self) -> impl Iterator<Item = Vec<&str>> {
        let declared = self.names.namespaces.keys().map(|name| name.split('.').collect());
        let implied = self.tables.iter().chain(&self.views).map(|table| names::split(table).0);
        declared.chain(implied).chain([vec![DEFAULT]])
    }

    pub fn children(&self, parent: &[String]) -> BTreeSet<Vec<&str>> {
        let children =
            self.leaves().filter_map(|levels| Some(levels.get(..=parent.len())?.to_vec()));
        children.filter(|child| child[..parent.len()] == *parent).collect()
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
}

impl Catalog {
    pub async fn listing(&self, when: &When) -> Result<Listing> {
        let names = self.lake.logs().names().await?.state.catalog.clone();
        let all = match when {
            When::At(target) => Vec::from_iter(names.names_at(target.time())?),
            When::Pinned(name) => {
                let now = self.lake.logs().objects().now();
                let pin = names.pins.get(name).filter(|pin| pin.expires > now);
                let pin =
                    pin.ok_or_else(|| Failure::NoNamespace(format!("there is no pin {name:?}")))?;
                pin.tables.iter().map(|(name, (id, _))| (name.clone(), *id)).collect()
            }
        };
        let (views, tables) =
            all.into_iter().partition_map(|(name, id)| match names.views.contains(&id) {
                true => Either::Left(name),
                false => Either::Right(name),
            });
        Ok(Listing { tables, views, names })
    }

    /// Whether a `Table` or a `View` has a name that is taken.
    pub async fn holder_of(&self, name: &str) -> &'static str {
        let is_view =
            self.listing(&NOW).await.is_ok_and(|it| it.views.iter().any(|view| view == name));
        if is_view { "View" } else { "Table" }
    }

    /// Puts a failure to create a `kind` of thing in the words that clients look for.
    pub async fn explain_taken(&self, failure: Failure, name: &str, kind: &str) -> Failure {
        let Failure::Lake(Error::AlreadyExists(_)) = failure else { return failure };
        let holder = self.holder_of(name).await;
        let likeness = if holder == kind { "" } else { " with same name" };
        Failure::Taken(format!("{holder}{likeness} already exists: {name}"))
    }

    /// Fails if there is no such namespace.
    pub async fn namespace(&self, namespace: &Namespace) -> Result<Properties> {
        self.listing(&namespace.when).await?.properties(namespace)
    }

    pub async fn create_namespace(&self, namespace: &Namespace, with: &Properties) -> Result<()> {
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
            let has_tables = listing
                .tables
                .iter()
                .chain(&listing.views)
                .any(|table| namespace.member(table).is_some());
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
        let revise = |listing: &Listing| {
            let mut properties = listing.properties(namespace)?;
            properties.retain(|key, _| !unset.contains(key));
            properties.extend(set.clone());
            Ok(Some(properties))
        };
        self.edit_namespace(namespace, revise).await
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
