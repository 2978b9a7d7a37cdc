//! The requests of a backup's rounds. [`crate::staging`] says what they mean.

use ledgerline_format::{Result, layout};

use super::{Claim, Hedging, Objects};
use crate::staging::{PUBLISHED, staged};

impl Objects {
    /// Puts a segment or a floor that counts once its round is published. False if the key is taken.
    pub async fn stage(&self, round: u64, key: &str, object: &[u8]) -> Result<bool> {
        Ok(matches!(self.claim(key, staged(round, object), Hedging::Normal).await?, Claim::Won))
    }

    /// Makes all that a round has staged count at once. False if another has made the round void.
    pub async fn publish(&self, round: u64) -> Result<bool> {
        let claim = self.claim(&layout::round(round), PUBLISHED, Hedging::Normal).await?;
        Ok(matches!(claim, Claim::Won))
    }

    /// Whether the segment at a key came from a published round.
    pub async fn was_staged(&self, key: &str) -> Result<bool> {
        let attempt = || {
            let (staging, key) = (self.staging.clone(), key.to_owned());
            async move { staging.find(&key, Some(1)).await }
        };
        let found = self.race(self.plan(&self.reads, Hedging::Normal, 0), attempt).await?;
        Ok(found.is_some_and(|(_, round)| round.is_some()))
    }
}
