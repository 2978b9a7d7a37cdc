//! The answer to a load: which version an engine is shown, and what is added for its library.

use axum::http::HeaderMap;
use bytes::Bytes;
use ledgerline::grants::Right;
use ledgerline::{Isolation, Kind, TableId, TableView, Time, Version};
use serde_json::Value;

use crate::access::Answer;
use crate::client::{Client, Handle, Library, Query, needs_history};
use crate::failure::{Failure, Result, unsupported};
use crate::loads::Occasion;
use crate::mirror::metadata::{NULL_LISTS, withhold_lists};
use crate::mirror::{Served, twins};
use crate::names::{NOW, TableName, When};
use crate::null_lists::Misread;
use crate::old_spark::{is_old, steer};
use crate::properties::RETRIES;
use crate::session::{Event, Opening};
use crate::{Catalog, settings};

impl Catalog {
    pub async fn load(
        &self,
        TableName { name, when }: TableName,
        opens: bool,
        headers: &HeaderMap,
    ) -> Result<Answer> {
        let asked = self.lake.logs().objects().now();
        let (library, client) = (Library::of(headers), Client::of(headers));
        if when == NOW && opens {
            client.map_or(Ok(()), settings::check_opening)?;
        }
        // A backup's metadata differs, and it may have been taken over since the last load.
        self.lake.writer().is_at_backup().await?;
        if let Some(handle) = client.and_then(Client::frozen).filter(|_| when == NOW) {
            let table = self.lake.table_by_id(handle.table, &name);
            let served = self.mirrors.brief_at(&table, handle.opened).await?;
            return Ok(Answer::new(self.shared_answer(&served, headers).await?, served, None));
        }
        let view = self.view(&name, &when).await?;
        if library == Library::DuckDb && when == NOW {
            let names = self.check_names_for_duckdb(&view, &name, &when);
            let answer = self.latest_for_duckdb(view.clone(), asked, headers);
            let (answer, served) = futures::try_join!(names, answer)?.1;
            return Ok(Answer::new(answer.to_string(), served, None));
        } else if library == Library::DuckDb {
            self.check_names_for_duckdb(&view, &name, &when).await?;
        }
        let served = match client {
            _ if when != NOW => self.mirrors.fixed(view).await?,
            Some(Client { query: Some(query), .. }) => self.open_named(query, &view, asked).await?,
            Some(Client { reports: true, .. }) if opens => {
                self.mirrors.latest(&twins::without_queue(view).await?).await?
            }
            _ if library == Library::ClickHouse => {
                self.mirrors.brief(&twins::without_queue(view).await?).await?
            }
            _ => self.latest_for(&view, library, client).await?,
        };
        if let Some(client) = Client::of_any(headers).filter(|_| library == Library::ClickHouse)
            && when == NOW
        {
            self.open_or_refuse(client, served.view(), asked).await?;
        }
        self.check_readable(&served, library).await?;
        let handle = self.handle(served.view().table().id(), served.version());
        let is_noted = library == Library::Java && needs_history(library, client);
        if is_noted || when != NOW {
            let handle = Some(handle).filter(|_| opens);
            let opens = handle.map(|it| it.id);
            let occasion = Occasion { opens, made: None, is_latest: when == NOW };
            let answer = self.own_answer(&served, occasion, asked, headers).await?;
            return Ok(Answer::new(answer.to_string(), served, handle));
        }
        let note = async {
            let sender = (library, Client::of_any(headers));
            Ok(self.note_shown(sender, (handle.table, handle.opened), None).await?)
        };
        let (answer, ()) = futures::try_join!(self.shared_answer(&served, headers), note)?;
        Ok(Answer::new(answer, served, Some(handle)))
    }

    /// What a named query is shown. Its commit will answer for that.
    async fn open_named(&self, query: Query, latest: &TableView, asked: Time) -> Result<Served> {
        let note = async { Ok(self.note_opening(query, latest).await?) };
        let (served, ()) = futures::try_join!(self.fit_to_query(query, latest), note)?;
        if served.view().definition().isolation == Isolation::Serializable {
            let id = self.lake.logs().objects().env().random();
            self.record(query.id, Event::Opened(Opening::of(served.view(), id, asked))).await?;
        }
        Ok(served)
    }

    /// The table that a name stands for, if the caller may read it.
    pub async fn view(&self, name: &str, when: &When) -> Result<TableView> {
        self.find(Right::Read, name, when).await?;
        let view = self.anybodys_view(name, when).await?;
        self.require(Right::Read, view.table().id(), name).await.map(|()| view)
    }

    async fn anybodys_view(&self, name: &str, when: &When) -> Result<TableView> {
        let lake = &self.lake;
        match when {
            When::At(target) => {
                let view = lake.writer().view_named(name, *target).await;
                let view = view.map_err(|error| Failure::from(error).about(name))?;
                view.definition.kind().require(Kind::Table, name)?;
                Ok(TableView::new(lake.table_by_id(view.table, name), view))
            }
            When::Pinned(pin) => {
                Ok(lake.pinned(pin, Some(&[name.to_owned()])).await?.table(name)?.clone())
            }
        }
    }

    /// The latest version, with as much history as a client needs.
    pub async fn latest_for(
        &self,
        view: &TableView,
        library: Library,
        client: Option<Client>,
    ) -> Result<Served> {
        match needs_history(library, client) {
            true => self.mirrors.latest(view).await,
            false => self.mirrors.brief(view).await,
        }
    }

    async fn check_readable(&self, served: &Served, library: Library) -> Result<()> {
        self.mirrors.check_imports(served).await?;
        if library == Library::PyIceberg
            && let Some(path) = self.find_null_list(served.view(), Misread::OfStructs).await?
        {
            return Err(unsupported(format!(
                "PyIceberg would read the nulls in {path:?} as empty: use Ledgerline's own Python \
                 package for this table, or DuckDB, Spark or Trino"
            )));
        }
        if library == Library::ClickHouse
            && let Some(path) = self.find_null_list(served.view(), Misread::Nested).await?
        {
            return Err(unsupported(format!(
                "ClickHouse has no null list, map or struct, and would read those in {path:?} as \
                 empty: give them values, or read this table with DuckDB, Spark or Trino"
            )));
        }
        Ok(())
    }

    /// The answer to a load by a plain name, if all clients of its library get the same.
    async fn shared_answer(&self, served: &Served, headers: &HeaderMap) -> Result<Bytes> {
        let library = Library::of(headers);
        let make = async {
            let mut answer = self.with_history(served, headers).await?;
            steer(&mut answer, headers, served.view().definition());
            match library {
                Library::ClickHouse => served.move_into_its_location(&mut answer).await?,
                // Its retry would be shown the same version, and send the same change.
                Library::Java => answer["metadata"]["properties"][RETRIES] = "0".into(),
                _ => {}
            }
            Ok(answer)
        };
        served.shared_answer((library, is_old(headers)), make).await
    }

    /// The answer to any other load, which is noted if it is Spark's.
    async fn own_answer(
        &self,
        served: &Served,
        occasion: Occasion,
        asked: Time,
        headers: &HeaderMap,
    ) -> Result<Value> {
        let (library, client, view) = (Library::of(headers), Client::of(headers), served.view());
        let mut answer = match occasion.is_latest {
            true => self.with_history(served, headers).await?,
            false => served.response(library),
        };
        steer(&mut answer, headers, view.definition());
        match library {
            Library::DuckDb => self.fix_for_duckdb(served, &mut answer["metadata"], headers),
            Library::ClickHouse => served.move_into_its_location(&mut answer).await?,
            _ => {}
        }
        self.note_load(client, &answer, occasion).await?;
        if let Some((client, handle)) =
            client.filter(|it| it.reports && occasion.is_latest).zip(occasion.opens)
        {
            let opening = Opening::of(view, handle, asked);
            futures::try_join!(
                self.lend_list(client, opening, &mut answer["metadata"]),
                self.open_unnamed(client, opening, view)
            )?;
        }
        Ok(answer)
    }

    /// The latest version, for a load or as the answer to a commit.
    pub async fn with_history(&self, served: &Served, headers: &HeaderMap) -> Result<Value> {
        let library = Library::of(headers);
        let mut answer = served.response_to_follow(library).await?;
        if Client::of(headers).is_some_and(|it| it.reports && it.query.is_none()) {
            self.mirrors.add_origin(served, &mut answer["metadata"]).await?;
        }
        if library == Library::PyIceberg {
            match self.find_null_list(served.view(), Misread::OfStructs).await? {
                // A saved commit cannot be refused, as a load of this version would be.
                Some(_) => withhold_lists(&mut answer["metadata"], |_| Some(NULL_LISTS)),
                None => self.withhold_older_null_lists(served, &mut answer["metadata"]).await?,
            }
        }
        Ok(answer)
    }

    /// A new one. A Java client is given its token, for all later requests through this table.
    pub fn handle(&self, table: TableId, opened: Version) -> Handle {
        Handle { id: self.lake.logs().objects().env().random(), opened, table }
    }
}
