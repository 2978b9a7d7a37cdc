//! A head of the lake log that has only some of its names.
//!
//! The whole head takes megabytes in a lake of 100,000 tables. Beside a relay, a process that needs
//! the lake's word on a few names gets an *excerpt*: what the head says of those, and no verdict.

use std::sync::Arc;

use futures::future::OptionFuture;
use ledgerline_format::{Position, Result};
use serde::{Deserialize, Serialize};

use crate::{Head, Logs, Need};

/// Longer lists of names are not asked of a relay.
const MOST_NAME_BYTES: usize = 8 << 10;

/// What a caller wants of the lake log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lookup {
    /// Of tables, or of pins.
    pub names: Vec<String>,
    /// Any head from this position on will do. By default it must hold all that came before the call.
    pub at_least: Option<Position>,
    /// Whether a commit may be waiting for it.
    pub is_for_writer: bool,
}

impl Lookup {
    /// A reader's, of one name as it is now.
    pub fn of(name: &str) -> Self {
        Self::of_all(vec![name.to_owned()])
    }

    /// The same of several.
    pub fn of_all(names: Vec<String>) -> Self {
        Self { names, ..Self::default() }
    }
}

impl Logs {
    /// A head of the lake log that is right about these names. It may lack all others.
    pub async fn look_up(&self, lookup: Lookup) -> Result<Arc<Head>> {
        let lake = self.lake();
        let bytes = lookup.names.iter().map(|name| name.len() + 3).sum::<usize>();
        let remote = self.remote().filter(|_| bytes <= MOST_NAME_BYTES);
        let told = OptionFuture::from(remote.map(|it| lake.ask_remote(it.excerpt(&lookup))));
        let head = match told.await.transpose()?.flatten() {
            Some(state) => {
                let head = Head { state, is_abridged: true, ..Head::default() };
                lake.hear_of(&head);
                Arc::new(head)
            }
            None => {
                lake.head(if lookup.is_for_writer { Need::Prompt } else { Need::Whole }).await?
            }
        };
        if let [name] = &lookup.names[..] {
            let (mut last, pin) = (self.0.last_pin.lock(), head.state.catalog.pins.get(name));
            last.take_if(|(its, _)| its == name);
            *last = pin.map(|pin| (name.clone(), pin.clone())).or(last.take());
        }
        let mut guesses = self.guesses();
        for name in lookup.names {
            match head.state.catalog.names.get(&name) {
                Some(table) => guesses.insert(name, *table),
                None => guesses.remove(&name),
            };
        }
        Ok(head)
    }
}
