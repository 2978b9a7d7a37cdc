//! The answer to a load: which version an engine is shown, and what is added for its library.

use axum::http::HeaderMap;
use ledgerline::{Error, TableView, Time, Version};
use serde_json::{Value, json};

use crate::Catalog;
use crate::client::{Client, Handle, Library};
use crate::failure::{Failure, Result, unsupported};
use crate::loads::Occasion;
use crate::mirror::metadata::{NULL_LISTS, backdate, withhold_lists, withhold_old_twins};
use crate::mirror::{Served, twins};
use crate::names::{NOW, TableName, When};
use crate::old_spark::steer;
use crate::schema::check_for_duckdb;
use crate::session::{Event, Opening, Session};

impl Catalog {
    pub async fn load(
        &self,
        TableName { name, when }: TableName,
        opens: bool,
        headers: &HeaderMap,
    ) -> Result<Value> {
        let (lake, asked) = (&self.lake, self.lake.logs().objects().now());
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
        let (library, client) = (Library::of(headers), Client::of(headers));
        if library == Library::DuckDb {
            self.check_names_for_duckdb(&view, &name, &when).await?;
            if when == NOW {
                return self.latest_for_duckdb(view, asked, Client::of_any(headers)).await;
            }
        }
        let opener = client.filter(|client| client.reports && opens && when == NOW);
        let (served, is_held_back) = match opener {
            Some(client) => {
                let latest = self.mirrors.latest(&twins::without_queue(view).await?).await?;
                let version = latest.version();
                let served = match client.query {
                    Some(query) => self.fit_to_query(query, latest).await?,
                    None if client.is_trino => latest,
                    None => self.fit_to_round(client.id, latest, asked).await?,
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
        if library == Library::DuckDb {
            backdate(&mut response["metadata"], lake, &[served.only_twin()], None);
        }
        let handle =
            opens.then(|| self.open_handle(headers, &mut response, served.version(), is_held_back));
        self.note_load(client, &response, Occasion { opens, is_latest: when == NOW }).await?;
        if let Some((client, handle)) = opener.zip(handle) {
            let may_be_first = !is_held_back;
            let opening = Opening { may_be_first, ..Opening::of(served.view(), handle, asked) };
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
            None if client.is_trino => self.open_unnamed(client, opening, view).await,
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

    async fn latest_for_duckdb(
        &self,
        view: TableView,
        asked: Time,
        client: Option<Client>,
    ) -> Result<Value> {
        let connected = client.map(|client| client.connected).unwrap_or_default();
        // It may have connected to a server whose clock is ahead of this one's.
        let asked = asked.max(connected);
        let id = self.lake.logs().objects().env().random();
        let opened = Event::Opened(Opening::of(&view, id, asked));
        let open = async {
            match client {
                Some(client) => Ok(self.record(client.id, opened).await?),
                None => Ok(Session::default()),
            }
        };
        let ((view, closed), mut earlier) = futures::try_join!(twins::decided(view, asked), open)?;
        earlier.openings.retain(|it| it.handle != id);
        let served = self.mirrors.latest(&view).await?;
        self.mirrors.check_imports(&served).await?;
        let mut response = served.response(Library::DuckDb);
        let (twins, moments) = self.mirrors.twins(&served, asked, connected, &earlier).await?;
        backdate(&mut response["metadata"], &self.lake, &twins, Some(closed));
        withhold_old_twins(&mut response["metadata"], &twins, &moments);
        Ok(response)
    }

    async fn check_names_for_duckdb(
        &self,
        view: &TableView,
        name: &str,
        when: &When,
    ) -> Result<()> {
        check_for_duckdb(&view.definition().fields)?;
        let listing = match self.listing(when).await {
            // A table that has always had its name can be found at a time whose others are forgotten.
            Err(Failure::Lake(Error::Expired(_))) => self.listing(&NOW).await,
            listing => listing,
        };
        listing?.check_for_duckdb(name, when)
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
