//! The statements about views and namespaces.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::sql::sqlparser::ast::{self, CreateTableOptions, ObjectName, SchemaName};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use ledgerline::namespaces::DEFAULT;
use ledgerline::{Error, Lake, Result, SqlView, TableOptions};
use ledgerline_data::extension::json_as_text;
use ledgerline_format::OWN_DIALECT;

use crate::bound::{self, Bound};
use crate::create::Setting;
use crate::engine::Engine;
use crate::relations::lake_name;
use crate::stack::with_room;
use crate::stars::{self, Stars};
use crate::tables::{Scope, Wanted, quoted};
use crate::views::{Views, note, resolved};
use crate::{bare, invalid, refuse, unsupported};

#[derive(Debug)]
pub enum Ddl {
    CreateView(Box<NewView>),
    DropView { name: String, if_exists: bool },
    CreateNamespace { name: String, if_absent: bool },
    DropNamespace { name: String, if_exists: bool },
}

/// A view that is to be created.
#[derive(Debug, Default)]
pub struct NewView {
    /// Its name in the lake.
    pub name: String,
    /// Its query in Ledgerline's SQL, which gives it its columns.
    pub text: String,
    /// The same query in other dialects, by their names. Nothing checks these.
    pub others: BTreeMap<String, String>,
    /// Whether it takes the place of a view of that name.
    pub may_replace: bool,
    if_absent: bool,
    settings: Vec<Setting>,
}

impl NewView {
    /// One with no other text, which replaces no view.
    pub fn new(name: &str, text: &str) -> Self {
        Self { name: name.to_owned(), text: text.to_owned(), ..Self::default() }
    }

    /// `text` is its query, as it was written.
    pub(crate) fn parsed(create: &ast::CreateView, text: &str) -> Result<Self> {
        let is_named = |it: &ast::ViewColumnDef| it.data_type.is_none() && it.options.is_none();
        refuse(&[
            ("a materialized view", create.materialized),
            ("a temporary view", create.temporary),
            ("OR REPLACE with IF NOT EXISTS", create.or_replace && create.if_not_exists),
            ("a type for a view's column", !create.columns.iter().all(is_named)),
            ("this kind of view", create.or_alter || create.secure || create.params.is_some()),
            ("CLUSTER BY, TO or COMMENT", !create.cluster_by.is_empty() || create.to.is_some()),
            ("CLUSTER BY, TO or COMMENT", create.comment.is_some()),
            ("this clause of a view", create.with_no_schema_binding || create.copy_grants),
        ])?;
        let settings = match &create.options {
            CreateTableOptions::None => Vec::new(),
            CreateTableOptions::With(all) => all.iter().map(Setting::new).collect::<Result<_>>()?,
            other => return Err(unsupported(other)),
        };
        let columns =
            Vec::from_iter(create.columns.iter().map(|it| quoted(&it.name.value).to_string()));
        let text = match columns.is_empty() {
            true => text.to_owned(),
            false => format!("SELECT * FROM ({text}) AS renamed ({})", columns.join(", ")),
        };
        let (may_replace, if_absent) = (create.or_replace, create.if_not_exists);
        Ok(Self { may_replace, if_absent, settings, ..Self::new(&lake_name(&create.name)?, &text) })
    }

    async fn save(self, lake: &Lake, engine: &Engine) -> Result<()> {
        let namespace = vec![DEFAULT.to_owned()];
        let mut query = resolved(&self.name, &self.text, &namespace)?;
        let stars = Stars::find(&mut query, lake, engine).await?;
        stars.hold(&mut query)?;
        let held = query.clone();
        let (mut query, stars) = (ast::Statement::Query(query), stars.to_property(&self.text));
        let views = Views::expand(&mut query, &BTreeSet::new(), (lake, &Scope::Latest)).await?;
        if self.may_replace && views.found.contains_key(&self.name) {
            return Err(invalid(format!("the view {:?} would read itself", self.name)));
        }
        Wanted::by(&mut query)?.load(lake, &Scope::Latest, engine).await?;
        let plan = engine.plan(query).await?;
        with_room(|| stars::refuse_spread_structs(&plan))?;
        let schema = json_as_text(engine.answer(plan)?.schema());
        let bare =
            bare::find(resolved(&self.name, &self.text, &namespace)?, &views, engine).await?;
        let bare = (!bare.is_empty()).then(|| note(&self.text, serde_json::json!(bare)));
        let named = Bound::new(&self.text, held, &views, engine).await?.columns();
        let named = (!named.is_empty()).then(|| note(&self.text, serde_json::json!(named)));
        let texts = [(OWN_DIALECT.to_owned(), self.text)].into_iter().chain(self.others).collect();
        let query = SqlView { texts, catalog: None, namespace };
        let given = |options: &mut TableOptions| {
            self.settings.iter().for_each(|it| it.apply(options));
            for (property, meant) in
                [(stars::PROPERTY, &stars), (bound::PROPERTY, &named), (bare::PROPERTY, &bare)]
            {
                options.properties.remove(property);
                options.properties.extend(meant.clone().map(|it| (property.to_owned(), it)));
            }
        };
        match lake.save_view(&self.name, (&schema, &query), given, self.may_replace).await {
            Err(Error::AlreadyExists(_)) if self.if_absent => Ok(()),
            saved => saved,
        }
    }
}

/// The text of a `CREATE VIEW` after its `AS`, given its tokens and all the text that they are from.
pub fn query_text<'a, 'b>(
    text: &'a str,
    tokens: impl Iterator<Item = &'b TokenWithSpan>,
) -> Option<&'a str> {
    let mut tokens = tokens.filter(|it| !matches!(it.token, Token::Whitespace(_)));
    let mut depth = 0;
    tokens.find(|it| {
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        depth == 0 && matches!(&it.token, Token::Word(word) if word.keyword == Keyword::AS)
    })?;
    let first = tokens.next()?.span;
    let end = tokens.last().map_or(first.end, |last| last.span.end);
    text.get(offset_of(text, first.start)..offset_of(text, end))
}

fn offset_of(text: &str, Location { line, column }: Location) -> usize {
    let lines = text.split_inclusive('\n').take(line.saturating_sub(1) as usize);
    let start: usize = lines.map(str::len).sum();
    let letters = text[start..].chars().take(column.saturating_sub(1) as usize);
    start + letters.map(char::len_utf8).sum::<usize>()
}

impl Ddl {
    pub fn create_namespace(name: &SchemaName, if_absent: bool) -> Result<Self> {
        let SchemaName::Simple(name) = name else { return Err(unsupported("AUTHORIZATION")) };
        Ok(Self::CreateNamespace { name: namespace_name(name), if_absent })
    }

    pub async fn run(self, lake: &Lake, engine: &Engine) -> Result<()> {
        let (done, may_be_missing, may_exist) = match self {
            Self::CreateView(view) => return view.save(lake, engine).await,
            Self::DropView { name, if_exists } => {
                return drop_named(lake, ledgerline::Kind::View, &name, if_exists).await;
            }
            Self::CreateNamespace { name, if_absent } => {
                (lake.create_namespace(&name, &BTreeMap::new()).await, false, if_absent)
            }
            Self::DropNamespace { name, if_exists } => {
                (lake.drop_namespace(&name).await, if_exists, false)
            }
        };
        match done {
            Err(Error::NotFound(_)) if may_be_missing => Ok(()),
            Err(Error::AlreadyExists(_)) if may_exist => Ok(()),
            done => done,
        }
    }
}

/// `IF EXISTS` excuses a name that is free, and not one of the other kind.
pub async fn drop_named(
    lake: &Lake,
    kind: ledgerline::Kind,
    name: &str,
    if_exists: bool,
) -> Result<()> {
    let dropped = match kind {
        ledgerline::Kind::Table => lake.drop_table(name).await,
        ledgerline::Kind::View => lake.drop_view(name).await,
    };
    match dropped {
        Err(Error::NotFound(_)) if if_exists => match lake.writer().holder(name).await {
            Ok((_, found)) => found.require(kind, name),
            Err(_) => Ok(()),
        },
        dropped => dropped,
    }
}

pub fn namespace_name(name: &ObjectName) -> String {
    let levels = name.0.iter().map(|it| it.as_ident().map_or("", |it| &it.value));
    Vec::from_iter(levels).join(".")
}
