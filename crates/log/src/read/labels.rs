//! Labels: a guess at what a name stands for, in one small object however large the lake is.
//!
//! A label is written after its name is given, and may be missing, old or wrong. Whoever reads one
//! checks it, and asks the lake log if it does not hold.

use ledgerline_bucket::Hedging;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{NamedPin, Result, TableId, layout};
use tokio::time::Instant;

use super::{on_own_task, short_cut};
use crate::Logs;

/// Something that has a name in the lake.
pub trait Labelled: Framed + Send + 'static {
    /// The folder of its labels.
    const FOLDER: &str;
}

impl Labelled for TableId {
    const FOLDER: &str = "tables";
}

impl Labelled for NamedPin {
    const FOLDER: &str = "pins";
}

impl Logs {
    /// What a name's label says.
    pub async fn label<T: Labelled>(&self, name: &str) -> Result<Option<T>> {
        let (objects, key) = (self.objects().clone(), layout::label(T::FOLDER, name));
        // A second copy is wasted if a relay turns up meanwhile.
        let remote = self.remote().filter(|remote| remote.is_present().is_none());
        let hedging = if remote.is_some() { Hedging::Normal } else { Hedging::Copies(2) };
        remote.inspect(|remote| remote.expect());
        let read = on_own_task(async move {
            let _turn = objects.turn_to_read(Instant::now()).await?;
            objects.read(&key, hedging).await
        });
        Ok(short_cut(read.await)?.flatten())
    }

    /// Writes a name's label, or removes it. A failure costs readers only time.
    pub async fn relabel<T: Labelled>(&self, name: &str, value: Option<&T>) {
        let (objects, key) = (self.objects(), layout::label(T::FOLDER, name));
        let Some(value) = value else { return objects.discard(&[key]).await };
        if let Err(error) = objects.put(&key, codec::encode(value), Hedging::Normal).await {
            tracing::warn!(name, %error, "a label could not be changed");
        }
    }
}
