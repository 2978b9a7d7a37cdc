//! The files and dead rows of a table at one version.

use serde::{Deserialize, Serialize};

use crate::FileName;

/// The root of a tree of immutable pieces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The one piece that lists everything.
    pub piece: Option<FileName>,
}
