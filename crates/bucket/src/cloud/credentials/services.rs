//! Where AWS's token services are.
//!
//! The library would send their calls, tokens included, to `AWS_ENDPOINT_URL` or to a profile's
//! `endpoint_url`. Here those name only a store.

use super::profiles::Profiles;
use crate::Surroundings;
use crate::cloud::amazon::Hosts;

/// The endpoints that were given for these very services.
#[derive(Clone, PartialEq)]
pub struct Services {
    pub sts: Option<String>,
    sso: Option<String>,
    oidc: Option<String>,
    hosts: Hosts,
}

impl Services {
    pub fn new(
        sts: Option<String>,
        then: &Surroundings,
        profiles: Option<&Profiles>,
        hosts: Hosts,
    ) -> Self {
        let given = |service: &str| {
            let variable = then.variable(&format!("AWS_ENDPOINT_URL_{}", service.to_uppercase()));
            variable.or_else(|| profiles?.endpoint_of(service)).map(str::to_owned)
        };
        Self { sts: sts.or(given("sts")), sso: given("sso"), oidc: given("sso_oidc"), hosts }
    }

    pub fn sts(&self, region: &str) -> String {
        self.sts.clone().unwrap_or_else(|| self.hosts.service("sts", region))
    }

    /// The endpoint for the call of single sign-on that has this path.
    pub fn sso(&self, path: &str, region: &str) -> Option<(String, &'static str)> {
        let calls =
            [("/federation/credentials", &self.sso, "portal.sso"), ("/token", &self.oidc, "oidc")];
        let (call, given, host) = calls.into_iter().find(|(call, ..)| path.ends_with(call))?;
        Some((given.clone().unwrap_or_else(|| self.hosts.service(host, region)), call))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stores_endpoint_is_no_token_service() {
        let mut then = Surroundings::now();
        then.variables =
            std::sync::Arc::new([("AWS_ENDPOINT_URL".into(), "http://127.0.0.1:1".into())].into());
        let services = Services::new(None, &then, None, Hosts::default());
        assert_eq!(services.sts("cn-north-1"), "https://sts.cn-north-1.amazonaws.com.cn");
        let (sso, _) = services.sso("/store/federation/credentials", "eu-west-1").unwrap();
        assert_eq!(sso, "https://portal.sso.eu-west-1.amazonaws.com");
    }
}
