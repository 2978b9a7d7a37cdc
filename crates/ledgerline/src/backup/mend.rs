//! Checking a backup that an earlier release made, which copied damage along with all else.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_cleanup::verify;
use ledgerline_data::{Source, check_file};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{DataFile, LogId};

use super::round::tables;
use super::soundness::Contents;
use super::transfer::{Transfer, all};
use crate::{Error, Result, TableId};

impl Transfer {
    /// Verifies the backup, and copies again whatever is damaged there and sound in the original.
    /// Gives the first damage that is left.
    pub async fn mend(&self) -> Result<Option<Error>> {
        let lake = self.copy.logs().lake().refresh().await?;
        let mend = async |table| match self.mend_table(table).await {
            Ok(()) | Err(Error::NotFound(_)) => Ok(None),
            Err(Error::Corrupt { key, .. }) => {
                let problem = "it is damaged in the backup, and the lake has no sound copy of it: \
                               mend the lake, or back it up to a new place";
                Ok(Some(Error::corrupt(&key, problem)))
            }
            Err(error) => Err(error),
        };
        let left = all(Vec::from_iter(tables(&lake.state.catalog).map(mend))).await?;
        Ok(left.into_iter().flatten().next())
    }

    async fn mend_table(&self, table: TableId) -> Result<()> {
        let (log, mut tried) = (LogId::from(table), BTreeSet::new());
        let is_metadata = |key: &str| {
            [Area::Sets, Area::Checkpoints]
                .iter()
                .any(|it| layout::file_name(log, *it, key).is_some())
        };
        let mend_file = |file| self.mend_file(table, file).boxed();
        loop {
            match verify(self.copy.logs(), log, &mend_file).await {
                Err(Error::Corrupt { key, .. })
                    if is_metadata(&key) && tried.insert(key.clone()) =>
                {
                    self.copy_object(&key, &Contents::Frames).await?;
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn mend_file(&self, table: TableId, file: DataFile) -> Result<()> {
        let Some(key) = file.location.key(table) else { return Ok(()) };
        let turn = self.pace.turn(1, file.bytes).await;
        let source = Source { objects: self.copy.objects().clone(), key: key.clone() };
        match check_file(source, &file).await {
            Ok(rows) if rows == file.rows => return Ok(()),
            Ok(_) | Err(Error::Corrupt { .. }) => drop(turn),
            Err(error) => return Err(error),
        }
        // A segment or pack stays as it is, and with it the files that are sound there.
        if file.place().is_some() {
            let _turn = self.pace.turn(2, file.bytes).await;
            return self.make_up_for(table, &[file], &Bytes::new()).await;
        }
        self.copy_object(&key, &Contents::File(file.into())).await
    }
}
