//! The serializable tables that a commit's statement may have read, and does not write.

use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{Error, Isolation, TableId};
use ledgerline_format::{Basis, Filter};

use super::{Prepared, Sender};
use crate::Catalog;
use crate::client::{Client, Library};
use crate::failure::Result;
use crate::session::{Opening, Session};

impl Catalog {
    /// The openings of serializable tables that may be those of the statement which sends a commit.
    pub(super) async fn strict_openings(&self, (library, client): Sender) -> Result<Vec<Opening>> {
        let mut openings = match (library, client) {
            (Library::Java, Some(Client { query: Some(query), .. })) => {
                self.session(query.id).await?.openings.into()
            }
            // Spark opens each of a statement's sources again once it has opened the target.
            (Library::Java, Some(Client { id, handle: Some(handle), .. })) => {
                let openings = self.session(id).await?.openings.into_iter();
                openings.skip_while(|it| it.handle != handle.id).collect()
            }
            (Library::DuckDb, Some(client)) => of_last_transaction(self.session(client.id).await?),
            _ => Vec::new(),
        };
        openings.retain(|it| it.isolation == Isolation::Serializable);
        Ok(openings)
    }

    /// Makes it a condition of some edits that the other tables are as they were opened.
    pub(super) async fn add_reads(
        &self,
        edits: &mut Vec<Prepared>,
        openings: &[Opening],
    ) -> Result<()> {
        let changes = || edits.iter().filter_map(|it| it.edit.change.as_deref());
        // A stream's handle outlasts other statements, and a change of columns reads no rows.
        if changes().all(|it| it.token.is_some() || it.idempotency_key.is_none()) {
            return Ok(());
        }
        let is_written = |table: TableId| edits.iter().any(|it| it.edit.table == table);
        let others = openings.iter().filter(|it| !is_written(it.table)).unique_by(|it| it.table);
        let reads = others.map(async |opening| {
            let names = self.lake.logs().lake().refresh().await?;
            let Some(name) = names.state.catalog.name_of(opening.table) else { return Ok(None) };
            let table = self.lake.table_by_id(opening.table, name);
            let basis = Basis { version: opening.version, read: Some(Filter::ALL), seen: None };
            Ok::<_, Error>(Some(Prepared::unchanged(&table, Some(basis))))
        });
        let reads = try_join_all(Vec::from_iter(reads)).await?;
        edits.extend(reads.into_iter().flatten());
        Ok(())
    }
}

/// A transaction of DuckDB's loads each table once, and began after its last commit.
fn of_last_transaction(session: Session) -> Vec<Opening> {
    let mut last = Vec::<Opening>::new();
    for opening in session.openings.into_iter().rev() {
        if opening.number <= session.committed_after
            || last.iter().any(|it| it.table == opening.table)
        {
            break;
        }
        last.push(opening);
    }
    last
}
