//! DuckDB's loads. It asks for each table as it was when its transaction began, and does not say
//! when that was. So it is given [twins](crate::mirror::twins) for earlier times, in a [log](logs).

mod logs;
pub mod misses;
pub mod past;

use axum::http::HeaderMap;
use futures::future::try_join_all;
use ledgerline::{Error, TableView, Time};
use serde_json::Value;

use crate::Catalog;
use crate::client::{Client, Library, is_duckdb_1};
use crate::failure::{Failure, Result};
use crate::mirror::Served;
use crate::mirror::twins::{self, Twins};
use crate::names::{NOW, When};
use crate::schema::check_for_duckdb;
use crate::session::{Event, Opening, Session};

impl Catalog {
    pub async fn latest_for_duckdb(
        &self,
        view: TableView,
        asked: Time,
        headers: &HeaderMap,
    ) -> Result<(Value, Served)> {
        let client = Client::of_any(headers);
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
        let (mut served, (decided, closed), mut earlier) = futures::try_join!(
            self.mirrors.brief(&view),
            twins::decided(view.clone(), asked),
            open
        )?;
        earlier.openings.retain(|it| it.handle != id);
        // Of what came during the wait, only a transaction must be shown.
        if decided.log_view().mark.lake > served.view().log_view().mark.lake {
            served = self.mirrors.brief(&decided).await?;
        }
        self.mirrors.check_imports(&served).await?;
        let twins = self.mirrors.twins(&served, asked..=closed, connected, &earlier).await?;
        let mut response = served.response(Library::DuckDb);
        served.steer_duckdb(&mut response["metadata"]);
        // This load has closed the time, so the log of snapshots need not end in the signpost.
        if let Some(log) =
            response["metadata"].get_mut("snapshot-log").and_then(Value::as_array_mut)
        {
            log.truncate(2);
        }
        match is_duckdb_1(headers) {
            true => _ = logs::log_snapshots(&mut response["metadata"], &self.lake, &twins),
            false => log_metadata(self, &served, &mut response["metadata"], &twins).await?,
        }
        Ok((response, served))
    }

    /// Has DuckDB take a version that it asked for by name, whenever its transaction began.
    pub fn fix_for_duckdb(&self, served: &Served, metadata: &mut Value, headers: &HeaderMap) {
        match is_duckdb_1(headers) {
            true => _ = logs::log_snapshots(metadata, &self.lake, &served.only_twin()),
            false => metadata["last-updated-ms"] = 0.into(),
        }
    }

    pub async fn check_names_for_duckdb(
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
}

/// Each load stores its own files, since they name the folder to which its transaction writes.
async fn log_metadata(
    catalog: &Catalog,
    served: &Served,
    metadata: &mut Value,
    twins: &Twins,
) -> Result<()> {
    let stretches = logs::stretches(twins);
    let entries = stretches.iter().map(async |(from, shown)| {
        let file = match shown {
            Ok(twin) => {
                let metadata = logs::metadata_of_twin(served, metadata, twin).to_string();
                served.store(catalog.with_own_folder(&metadata)).await?
            }
            Err(refusal) => refusal.name.to_owned(),
        };
        Result::<_>::Ok((*from, file))
    });
    let entries = try_join_all(Vec::from_iter(entries)).await?;
    logs::log_metadata(metadata, entries, twins);
    Ok(())
}
