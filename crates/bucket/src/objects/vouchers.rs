//! Sending another's voucher, and making sure that it reached this very bucket.
//!
//! Where each tenant has its own names for buckets, anyone can have a bucket of this name, and every
//! voucher of theirs succeeds there.

use bytes::Bytes;
use futures::try_join;
use ledgerline_format::Result;

use super::{Hedging, Objects};
use crate::voucher::READ_BYTES;
use crate::{Access, Errand, Failure, Redemption};

impl Objects {
    /// As [`crate::Bucket::redeem`], but only what was done in this bucket counts as granted. Unless
    /// its name is global that takes a get, beside a get or after a put.
    pub async fn redeem(
        &self,
        errand: &Errand,
        voucher: &str,
        hedging: Hedging,
    ) -> Result<Redemption> {
        if self.bucket.has_global_name() {
            return self.send_voucher(errand, voucher, hedging).await;
        }
        let own_get = || self.fetch(&errand.key, Some(0..READ_BYTES), hedging);
        if errand.access == Access::Write {
            let word = [self.env.random(), self.env.random()].map(u64::to_le_bytes);
            let errand = Errand { body: Bytes::from(word.concat()), ..errand.clone() };
            let redemption = self.send_voucher(&errand, voucher, hedging).await?;
            let is_elsewhere = matches!(redemption, Redemption::Granted(_))
                && own_get().await?.is_none_or(|found| found.bytes != errand.body);
            return Ok(if is_elsewhere { Redemption::Foreign } else { redemption });
        }
        // The object may be overwritten between the two gets, but hardly twice in a row.
        for _ in 0..2 {
            match try_join!(self.send_voucher(errand, voucher, hedging), own_get())? {
                (Redemption::Granted(theirs), ours) if theirs != ours => {}
                (redemption, _) => return Ok(redemption),
            }
        }
        Ok(Redemption::Foreign)
    }

    /// A refusal is believed at once, since the signer has other ways.
    async fn send_voucher(
        &self,
        errand: &Errand,
        voucher: &str,
        hedging: Hedging,
    ) -> Result<Redemption> {
        let plan = match errand.access {
            Access::Read => self.plan(&self.reads, &errand.key, self.affordable(hedging), 0),
            Access::Write => self.plan(&self.writes, &errand.key, hedging, 0),
        };
        let attempt = || {
            let (bucket, errand, voucher) =
                (self.bucket.clone(), errand.clone(), voucher.to_owned());
            async move {
                match bucket.redeem(&errand, &voucher).await {
                    Err(Failure::Rejected(_)) => Ok(Redemption::Refused),
                    answer => answer,
                }
            }
        };
        Ok(Box::pin(self.race(&errand.key, plan, attempt)).await?)
    }
}
