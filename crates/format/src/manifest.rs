//! The files and dead rows of a table at one version.

use serde::{Deserialize, Serialize};

/// The root of a tree of immutable pieces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {}
