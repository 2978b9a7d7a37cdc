//! The one rule by which a job's stored place names its commit.
//!
//! A backup or a repair gives a version's number to another commit, but never its time. So a place
//! has both, and is checked before its job goes on.

use crate::{Error, Result, Table, Target, Time, Version};

impl Table {
    /// The time of a version's commit, to store beside its number. The table may since have been dropped.
    pub async fn time_of(&self, version: Version) -> Result<Time> {
        let logs = self.lake.logs();
        let head = logs.settled_or_stopped(&logs.log(self.id)).await?;
        let held = head.tail.commits().iter().rev().map(|commit| commit.mark);
        match [head.state.table.mark].into_iter().chain(held).find(|it| it.version == version) {
            Some(mark) => Ok(mark.time),
            None => Ok(logs.view(self.id, Target::Version(version)).await?.mark.time),
        }
    }

    /// Fails with [`Error::Expired`] if the table has lost the commit that a place names, and says
    /// where to go on. A version that has only expired passes, and so does one that a restore undid.
    ///
    /// A place that was stored with no time is refused only while the table is short of it.
    pub async fn check_place(&self, version: Version, time: Option<Time>) -> Result<()> {
        let latest = self.version_even_if_dropped().await?;
        let now = match time {
            _ if latest < version => format!("it has only reached version {latest}"),
            None => return Ok(()),
            Some(time) => match self.time_of(version).await {
                Ok(found) if found != time => "another commit now has that number".to_owned(),
                Ok(_) | Err(Error::Expired(_)) => return Ok(()),
                Err(error) => return Err(error),
            },
        };
        let whole = "read the table whole";
        let remedy = match self.last_before(time).await? {
            Some(shared) if shared < version => format!(
                "Take back what came of the versions after {shared}, and go on after version \
                 {shared}, or {whole}"
            ),
            _ => format!("Begin again, and {whole}"),
        };
        Err(Error::Expired(format!(
            "version {version} of {:?} was lost in a return to a backup or in a repair, and {now}. \
             {remedy}",
            self.name()
        )))
    }

    async fn version_even_if_dropped(&self) -> Result<Version> {
        let logs = self.lake.logs();
        Ok(logs.settled_or_stopped(&logs.log(self.id)).await?.state.table.mark.version)
    }

    /// The last retained version from before a lost commit. Those that took its place are dated later.
    async fn last_before(&self, time: Option<Time>) -> Result<Option<Version>> {
        let Some(time) = time else { return Ok(None) };
        match self.lake.logs().view(self.id, Target::AsOf(time)).await {
            Ok(view) => Ok(Some(view.mark.version)),
            Err(Error::Expired(_) | Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
