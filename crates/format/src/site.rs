//! Where a lake or an outside table lies.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// An address, and the store that it is an address in.
///
/// A copy has all the ids and all the history of its original, so only this tells the two apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// In the spelling that all addresses of that place share.
    pub address: String,
    /// A hash of each endpoint or account that leads to the store. A folder has none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub endpoints: BTreeSet<u64>,
}

impl Site {
    /// Whether both are one place. A store may gain and lose nodes, so one shared endpoint is enough.
    /// If either has no endpoints, the address decides.
    pub fn is_same(&self, other: &Self) -> bool {
        let is_unnamed = self.endpoints.is_empty() || other.endpoints.is_empty();
        self.address == other.address
            && (is_unnamed || !self.endpoints.is_disjoint(&other.endpoints))
    }

    /// Names this site in an error for someone who has given another.
    pub fn told_from(&self, other: &Self) -> String {
        match self.address == other.address {
            true => format!("{} at another endpoint", self.address),
            false => self.address.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_is_one_site_only_in_one_store() {
        let site = |address: &str, endpoints: &[u64]| Site {
            address: address.to_owned(),
            endpoints: endpoints.iter().copied().collect(),
        };
        let own = site("s3://b/lake/", &[1, 2]);
        assert!(own.is_same(&site("s3://b/lake/", &[2, 3])));
        assert!(!own.is_same(&site("s3://b/lake/", &[3])));
        assert!(!own.is_same(&site("s3://b/clone/", &[1, 2])));
        assert!(site("/lake/", &[]).is_same(&site("/lake/", &[])));
    }
}
