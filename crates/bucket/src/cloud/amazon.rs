//! The names of Amazon's hosts. No I/O.

use url::Url;

/// The domains of the regions that are not under `amazonaws.com`, by the start of their names.
const PARTITIONS: [(&str, &str); 6] = [
    ("cn-", "amazonaws.com.cn"),
    ("eusc-", "amazonaws.eu"),
    ("eu-isoe-", "cloud.adc-e.uk"),
    ("us-iso-", "c2s.ic.gov"),
    ("us-isob-", "sc2s.sgov.gov"),
    ("us-isof-", "csp.hci.ic.gov"),
];
const USUAL: &str = "amazonaws.com";

/// Which of a service's hosts are wanted.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Hosts {
    pub fips: bool,
    /// Only S3 goes by this.
    pub dual_stack: bool,
}

impl Hosts {
    /// A token service, such as `sts`. In GovCloud the usual hosts are those for FIPS.
    pub fn service(self, name: &str, region: &str) -> String {
        let fips = if self.fips && !region.starts_with("us-gov-") { "-fips" } else { "" };
        format!("https://{name}{fips}.{region}.{}", domain(region))
    }

    /// S3's endpoint, and whether its host names the bucket. A host for FIPS should.
    pub fn s3(self, bucket: &str, region: &str, in_host: bool) -> (String, bool) {
        let in_host = in_host || self.fips && !bucket.contains('.');
        let bucket = if in_host { format!("{bucket}.") } else { String::new() };
        let fips = if self.fips { "-fips" } else { "" };
        let dual_stack = if self.dual_stack { ".dualstack" } else { "" };
        (format!("https://{bucket}s3{fips}{dual_stack}.{region}.{}", domain(region)), in_host)
    }

    /// Whether `object_store` can name the host of a directory bucket.
    pub fn are_usual(self, region: &str) -> bool {
        !self.fips && domain(region) == USUAL
    }
}

fn domain(region: &str) -> &'static str {
    PARTITIONS.iter().find(|(start, _)| region.starts_with(start)).map_or(USUAL, |it| it.1)
}

/// Whether an endpoint is Amazon's own S3. Its customers' balancers are in the same domains.
pub fn is_s3(endpoint: &Url) -> bool {
    let mut domains = PARTITIONS.iter().map(|it| it.1).chain([USUAL]);
    let within = domains.find_map(|it| endpoint.domain()?.strip_suffix(it)?.strip_suffix('.'));
    let labels = || within.unwrap_or_default().split('.');
    labels().any(|label| label.starts_with("s3")) && labels().all(|label| label != "elb")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_follows_from_its_region_and_kind() {
        let (usual, fips) = (Hosts::default(), Hosts { fips: true, dual_stack: false });
        let both = Hosts { dual_stack: true, ..fips };
        for (hosts, bucket, region, host) in [
            (usual, "b", "eu-west-1", "s3.eu-west-1.amazonaws.com"),
            (usual, "b", "cn-north-1", "s3.cn-north-1.amazonaws.com.cn"),
            (fips, "b", "us-east-2", "b.s3-fips.us-east-2.amazonaws.com"),
            (fips, "b.c", "us-gov-west-1", "s3-fips.us-gov-west-1.amazonaws.com"),
            (both, "b", "us-east-1", "b.s3-fips.dualstack.us-east-1.amazonaws.com"),
        ] {
            let (endpoint, _) = hosts.s3(bucket, region, false);
            assert_eq!(endpoint, format!("https://{host}"));
            assert!(is_s3(&endpoint.parse().unwrap()));
        }
        assert_eq!(fips.service("sts", "us-east-2"), "https://sts-fips.us-east-2.amazonaws.com");
        assert_eq!(fips.service("sts", "us-gov-east-1"), "https://sts.us-gov-east-1.amazonaws.com");
    }
}
