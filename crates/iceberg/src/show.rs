//! The answer to a load: which version an engine is shown, and what is added for its library.

use axum::http::HeaderMap;
use ledgerline::{TableView, Version};
use serde_json::{Value, json};

use crate::client::{Client, Handle, Library};
use crate::failure::{Failure, Result, unsupported};
use crate::loads::Occasion;
use crate::mirror::metadata::{NULL_LISTS, withhold_lists};
use crate::mirror::{Served, twins};
use crate::names::{NOW, TableName, When};
use crate::old_spark::steer;
use crate::session::{Event, Opening};
use crate::{Catalog, settings};

impl Catalog {
    pub async fn load(
        &self,
        TableName { name, when }: TableName,
        opens: bool,
        headers: &HeaderMap,
    ) -> Result<Value> {
        let (lake, asked) = (&self.lake, self.lake.logs().objects().now());
        let (library, client) = (Library::of(headers), Client::of(headers));
        if when == NOW && opens {
            client.map_or(Ok(()), settings::check_opening)?;
        }
        let view = match &when {
            When::At(target) => {
                let view = lake.writer().view_named(&name, *target).await;
                let view = view.map_err(|error| Failure::from(error).about(&name))?;
                TableView::new(lake.table_by_id(view.table, &name), view)
            }
            When::Pinned(pin) => {
                lake.pinned(pin, Some(std::slice::from_ref(&name))).await?.table(&name)?.clone()
            }
        };
        if library == Library::DuckDb {
            self.check_names_for_duckdb(&view, &name, &when).await?;
            if when == NOW {
                return self.latest_for_duckdb(view, asked, headers).await;
            }
        }
        let opener = client.filter(|client| client.reports && opens && when == NOW);
        let (served, is_held_back) = match opener {
            Some(client) => {
                let latest = self.mirrors.latest(&twins::without_queue(view).await?).await?;
                let version = latest.version();
                let served = match client.query {
                    Some(query) => self.fit_to_query(query, latest).await?,
                    None => latest,
                };
                let is_held_back = served.version() < version;
                (served, is_held_back)
            }
            None if when == NOW => (self.mirrors.latest(&view).await?, false),
            None => (self.mirrors.fixed(view).await?, false),
        };
        self.mirrors.check_imports(&served).await?;
        if library == Library::PyIceberg
            && let Some(path) = self.find_null_list(served.view()).await?
        {
            return Err(unsupported(format!(
                "PyIceberg would read the nulls in {path:?} as empty: use Ledgerline's own Python \
                 package for this table, or DuckDB, Spark or Trino"
            )));
        }
        let mut response = match when == NOW && !is_held_back {
            true => self.with_history(&served, headers).await?,
            false => served.response(library),
        };
        if is_held_back {
            self.mirrors.add_origin(&served, &mut response["metadata"]).await?;
        }
        steer(&mut response, headers, served.view().definition());
        match library {
            Library::DuckDb => self.fix_for_duckdb(&served, &mut response["metadata"], headers),
            Library::ClickHouse => served.move_into_its_location(&mut response).await?,
            _ => {}
        }
        let handle =
            opens.then(|| self.open_handle(headers, &mut response, served.version(), is_held_back));
        self.note_load(client, &response, Occasion { opens, is_latest: when == NOW }).await?;
        if let Some((client, handle)) = opener.zip(handle) {
            let opening = Opening::of(served.view(), handle, asked);
            self.open(client, opening, served.view(), &mut response["metadata"]).await?;
        }
        Ok(response)
    }

    async fn open(
        &self,
        client: Client,
        opening: Opening,
        view: &TableView,
        metadata: &mut Value,
    ) -> Result<()> {
        match client.query {
            Some(query) => Ok(self.record(query, Event::Opened(opening)).await.map(drop)?),
            None => futures::try_join!(
                self.lend_list(client, opening, metadata),
                self.open_unnamed(client, opening, view)
            )
            .map(drop),
        }
    }

    /// The latest version, for a load or as the answer to a commit.
    pub async fn with_history(&self, served: &Served, headers: &HeaderMap) -> Result<Value> {
        let library = Library::of(headers);
        let mut answer = served.response_to_follow(library).await?;
        if Client::of(headers).is_some_and(|client| client.reports) {
            self.mirrors.add_origin(served, &mut answer["metadata"]).await?;
        }
        if library == Library::PyIceberg {
            match self.find_null_list(served.view()).await? {
                // A saved commit cannot be refused, as a load of this version would be.
                Some(_) => withhold_lists(&mut answer["metadata"], |_| Some(NULL_LISTS)),
                None => self.withhold_older_null_lists(served, &mut answer["metadata"]).await?,
            }
        }
        Ok(answer)
    }

    /// Gives a Java client the token for all its later requests through this table. Returns the handle's id.
    pub fn open_handle(
        &self,
        headers: &HeaderMap,
        answer: &mut Value,
        opened: Version,
        is_held_back: bool,
    ) -> u64 {
        let handle = Handle { id: self.lake.logs().objects().env().random(), opened, is_held_back };
        if let Some(token) = Client::of(headers).and_then(|_| handle.token(headers)) {
            answer["config"] = json!({ "token": token });
        }
        handle.id
    }
}
