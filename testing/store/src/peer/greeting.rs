//! What a node says of itself in gossip, in the form of any release.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::map::Map;
use crate::shard::Id;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "AnyGreeting")]
pub struct Greeting {
    /// The bytes that its disk has beyond the reserve.
    pub room: u64,
    /// Only release 0.1.0 does not say.
    pub sync_time: Option<Duration>,
    /// It comes along if the digests differ.
    pub map: Option<Box<Map>>,
    /// The bodies whose chunks it is staging. Earlier releases do not say.
    pub receiving: Option<Vec<Id>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum AnyGreeting {
    Named { room: u64, sync_time: Duration, map: Option<Box<Map>>, receiving: Option<Vec<Id>> },
    InOrder(u64, Duration, Option<Box<Map>>),
    FirstRelease(u64, Option<Box<Map>>),
}

impl From<AnyGreeting> for Greeting {
    fn from(greeting: AnyGreeting) -> Self {
        match greeting {
            AnyGreeting::Named { room, sync_time, map, receiving } => {
                Self { room, sync_time: Some(sync_time), map, receiving }
            }
            AnyGreeting::InOrder(room, sync_time, map) => {
                Self { room, sync_time: Some(sync_time), map, receiving: None }
            }
            AnyGreeting::FirstRelease(room, map) => {
                Self { room, sync_time: None, map, receiving: None }
            }
        }
    }
}
