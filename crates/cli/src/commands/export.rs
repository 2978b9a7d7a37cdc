//! A snapshot as Iceberg tables that need no server.

use ledgerline::Error;
use ledgerline_iceberg::ExportedFiles;
use serde_json::json;

use super::pins::{self, Pin};
use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::time;

#[derive(Debug, clap::Args)]
pub struct Export {
    #[command(flatten)]
    pin: Pin,
    /// Export the pin that has this name already.
    #[arg(long, conflicts_with_all = ["tables", "ttl", "as_of"])]
    pinned: bool,
    /// Copy no large file, and name the lake's own. Another catalog that purges the export then deletes them.
    #[arg(long)]
    in_place: bool,
}

impl Export {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (lake, name) = (context.lake()?, self.pin.name.as_str());
        let (pin, no_barrier) = match self.pinned {
            true => {
                let pin = lake.pins().await?.into_iter().find(|pin| pin.name == name);
                (pin.ok_or_else(|| Error::NotFound(format!("there is no pin {name:?}")))?, None)
            }
            false => self.pin.make(lake).await.map_err(|error| match error {
                Error::AlreadyExists(why) => {
                    Error::AlreadyExists(format!("{why}. To export that pin, pass --pinned"))
                }
                error => error,
            })?,
        };
        let files = if self.in_place { ExportedFiles::InPlace } else { ExportedFiles::Copied };
        let tables = match ledgerline_iceberg::export(lake, &pin, files).await {
            Ok(tables) => tables,
            Err(error) if self.pinned => return Err(error.into()),
            Err(error) => {
                let error = match lake.unpin_exactly(&pin).await {
                    Ok(()) | Err(Error::NotFound(_)) => error,
                    Err(also) => Error::Indeterminate(format!(
                        "{error}. The pin {name:?} may be left: {also}"
                    )),
                };
                return Err(error.into());
            }
        };
        let rows = tables.iter().map(|(table, it)| {
            vec![table.clone(), pin.versions[table].to_string(), it.metadata.clone()]
        });
        let text = format!(
            "{}{}\nThe pin {name} keeps this export until {}, or until you unpin it. Rows that are \
             deleted from these tables are not erased before then.",
            grid(&["table", "version", "metadata"], rows),
            pins::remark(no_barrier.as_ref()),
            time::show(pin.expires)
        );
        let mut json = pins::to_json(&pin);
        json["tables"] = json!(tables);
        context.print_saved(json, text)
    }
}
