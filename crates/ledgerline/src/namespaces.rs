//! Namespaces. One exists if the lake log declares it, or if the name of a table or a view begins with it.
//!
//! The table `a.b.t` is `t` in the namespace `a.b`, and a name without a dot is in `default`.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_format::{Action, Catalog, LogId, NamespaceEdit, Refusal, is_valid_name};

use crate::{Error, Kind, Lake, Result, TableId, invalid};

/// The namespace of the names that have no other.
pub const DEFAULT: &str = "default";
/// They are in every checkpoint of the lake log, which every process reads.
const MOST_PROPERTY_BYTES: usize = 16 << 10;
const ATTEMPTS: usize = 8;

/// What a namespace says of itself.
pub type Properties = BTreeMap<String, String>;

/// The namespace of a lake's table, by its levels, and its name there.
pub fn split(table: &str) -> (Vec<&str>, &str) {
    let is_qualified = |(namespace, name): &(&str, &str)| {
        *namespace != DEFAULT && !name.is_empty() && namespace.split('.').all(is_valid_name)
    };
    match table.rsplit_once('.').filter(is_qualified) {
        Some((namespace, name)) => (namespace.split('.').collect(), name),
        None => (vec![DEFAULT], table),
    }
}

/// The name in the lake that [`split`] takes apart so, if there can be one.
pub fn join(levels: &[String], table: &str) -> Option<String> {
    let name = match levels == [DEFAULT] {
        true => table.to_owned(),
        false => format!("{}.{table}", levels.join(".")),
    };
    let (found, member) = split(&name);
    (is_valid_name(&name) && found == levels && member == table).then_some(name)
}

/// Refuses to give a table or a view a name that SQL would take for another's.
pub(crate) fn check_new_name(name: &str) -> Result<()> {
    match name.rsplit_once('.') {
        Some((DEFAULT, own)) if !own.is_empty() => Err(Error::InvalidInput(format!(
            "a name in the default namespace has no prefix: write {own:?} for {name:?}"
        ))),
        _ => Ok(()),
    }
}

/// The tables, views and namespaces of a lake, at one moment.
pub struct Listing {
    /// The names of the tables.
    pub tables: Vec<String>,
    /// The names of the views.
    pub views: Vec<String>,
    /// The lake as it is now.
    pub catalog: Catalog,
}

impl Listing {
    /// Of these names, which the catalog has or has had.
    pub fn new(catalog: Catalog, names: impl IntoIterator<Item = (String, TableId)>) -> Self {
        let (mut tables, mut views) = (Vec::new(), Vec::new());
        for (name, id) in names {
            if catalog.kind_of(id) == Kind::View { &mut views } else { &mut tables }.push(name);
        }
        Self { tables, views, catalog }
    }

    fn members(&self) -> impl Iterator<Item = Vec<&str>> {
        self.tables.iter().chain(&self.views).map(|name| split(name).0)
    }

    /// The levels of each declared namespace and of each member's. Their prefixes exist too.
    pub fn leaves(&self) -> impl Iterator<Item = Vec<&str>> {
        let declared = self.catalog.namespaces.keys().map(|name| name.split('.').collect());
        declared.chain(self.members()).chain([vec![DEFAULT]])
    }

    /// Every namespace, with its levels joined by dots.
    pub fn namespaces(&self) -> BTreeSet<String> {
        let leaves = BTreeSet::from_iter(self.leaves());
        let prefixes = leaves.iter().flat_map(|it| (1..=it.len()).map(|end| it[..end].join(".")));
        prefixes.collect()
    }

    /// The namespaces just within one, or with no levels those at the top.
    pub fn children(&self, parent: &[String]) -> BTreeSet<Vec<&str>> {
        let children =
            self.leaves().filter_map(|levels| Some(levels.get(..=parent.len())?.to_vec()));
        children.filter(|child| child[..parent.len()] == *parent).collect()
    }

    /// None if there is no such namespace.
    pub fn properties(&self, levels: &[String]) -> Option<Properties> {
        let begins = |leaf: Vec<&str>| leaf.get(..levels.len()).is_some_and(|it| it == levels);
        let declared = || self.catalog.namespaces.get(&levels.join(".")).cloned();
        self.leaves().any(begins).then(|| declared().unwrap_or_default())
    }

    /// Whether a namespace has a table, a view or another namespace in it.
    pub fn holds_anything(&self, levels: &[String]) -> bool {
        self.members().any(|it| it == levels) || !self.children(levels).is_empty()
    }
}

fn levels_of(name: &str) -> Result<Vec<String>> {
    let is_valid = is_valid_name(name) && name.split('.').all(is_valid_name);
    let levels = is_valid.then(|| name.split('.').map(str::to_owned).collect());
    levels.ok_or_else(|| invalid(format!("{name:?} is not a valid name for a namespace")))
}

fn missing(name: &str) -> Error {
    Error::NotFound(format!("there is no namespace named {name:?}"))
}

/// Where these take the `name` of a namespace, that is its levels joined by dots.
impl Lake {
    /// Its tables, views and namespaces as they are now.
    pub async fn listing(&self) -> Result<Listing> {
        let catalog = self.logs().lake().refresh().await?.state.catalog.clone();
        let names = catalog.names.clone();
        Ok(Listing::new(catalog, names))
    }

    /// A namespace's properties.
    pub async fn namespace(&self, name: &str) -> Result<Properties> {
        let levels = levels_of(name).map_err(|_| missing(name))?;
        self.listing().await?.properties(&levels).ok_or_else(|| missing(name))
    }

    /// Declares a namespace, so that it exists while it is empty.
    pub async fn create_namespace(&self, name: &str, properties: &Properties) -> Result<()> {
        let levels = levels_of(name)?;
        let create = |listing: &Listing| match listing.properties(&levels) {
            Some(_) => Err(Error::AlreadyExists(format!("the namespace {name:?} exists"))),
            None => Ok(Some(properties.clone())),
        };
        self.edit_namespace(name, create).await.map(drop)
    }

    /// Sets some of a namespace's properties. One with no value is removed. Gives those that it had.
    pub async fn configure_namespace(
        &self,
        name: &str,
        given: &BTreeMap<String, Option<String>>,
    ) -> Result<Properties> {
        let levels = levels_of(name)?;
        let revise = |listing: &Listing| {
            let mut properties = listing.properties(&levels).ok_or_else(|| missing(name))?;
            properties.retain(|key, _| !given.contains_key(key));
            properties
                .extend(given.iter().filter_map(|(key, it)| Some((key.clone(), it.clone()?))));
            Ok(Some(properties))
        };
        self.edit_namespace(name, revise).await
    }

    /// Drops an empty namespace, and fails with [`Error::AlreadyExists`] for any other.
    ///
    /// A table that is created meanwhile is not lost: the namespace lives on in its name.
    pub async fn drop_namespace(&self, name: &str) -> Result<()> {
        if name == DEFAULT {
            return Err(invalid("the default namespace cannot be dropped"));
        }
        let levels = levels_of(name)?;
        let forget = |listing: &Listing| {
            listing.properties(&levels).ok_or_else(|| missing(name))?;
            match listing.holds_anything(&levels) {
                true => Err(Error::AlreadyExists(format!("the namespace {name:?} is not empty"))),
                false => Ok(None),
            }
        };
        self.edit_namespace(name, forget).await.map(drop)
    }

    /// Asks `edit` again whenever another edit comes first. Gives the properties before its own.
    async fn edit_namespace(
        &self,
        name: &str,
        edit: impl Fn(&Listing) -> Result<Option<Properties>>,
    ) -> Result<Properties> {
        for _ in 0..ATTEMPTS {
            let (listing, name) = (self.listing().await?, name.to_owned());
            let (from, to) = (listing.catalog.namespaces.get(&name).cloned(), edit(&listing)?);
            let bytes: usize =
                to.iter().flatten().map(|(key, value)| key.len() + value.len()).sum();
            if bytes > MOST_PROPERTY_BYTES {
                return Err(invalid(format!("properties may take {MOST_PROPERTY_BYTES} bytes")));
            }
            let action = Action::Namespace(NamespaceEdit { name, from: from.clone(), to });
            match self.writer().commit_record(LogId::Lake, action).await? {
                Ok(_) => return Ok(from.unwrap_or_default()),
                Err(Refusal::Outrun) => {}
                Err(refusal) => return Err(ledgerline_commit::explain("the lake", refusal)),
            }
        }
        Err(Error::Unavailable("others keep changing the namespace; try again".to_owned()))
    }
}
