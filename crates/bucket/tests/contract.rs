//! Every bucket that can run here keeps the same contract.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::testing::{Faults, Faulty};
use ledgerline_bucket::{
    Access, Bucket, Creation, Env, Errand, Failure, Redemption, contract, open,
};

/// With no patience: no request may fail, and no listing lag.
async fn keeps_the_contract(bucket: Arc<dyn Bucket>) {
    let clauses = contract::check(bucket, Duration::ZERO).await.unwrap();
    assert!(clauses.len() == 7 && clauses.iter().all(|it| it.outcome.is_ok()), "{clauses:#?}");
}

fn plain(uri: &str) -> Arc<dyn Bucket> {
    open::<&str, &str>(uri, []).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn memory() {
    keeps_the_contract(plain("memory://")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn faulty_with_no_faults() {
    keeps_the_contract(Faulty::new(plain("memory://"), Env::system(), Faults::default())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folder() {
    let scratch = tempfile::tempdir().unwrap();
    keeps_the_contract(plain(&format!("file://{}/new/lake", scratch.path().display()))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_write_survives_the_removal_of_empty_folders() {
    let scratch = tempfile::tempdir().unwrap();
    let churn = async |name: &str| {
        let (bucket, key) = (plain(scratch.path().to_str().unwrap()), format!("a/b/c/{name}"));
        for _ in 0..100 {
            assert_eq!(bucket.create(&key, "x".into()).await, Ok(Creation::Created));
            assert!(bucket.get(&key, None).await.unwrap().is_some());
            bucket.delete(std::slice::from_ref(&key)).await.unwrap();
        }
    };
    futures::join!(churn("1"), churn("2"), churn("3"));
}

/// Runs on the S3 of the `AWS_*` variables, in the bucket that `LEDGERLINE_TEST_BUCKET` names.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an S3 server: run it under scripts/with-radosgw or scripts/with-cluster"]
async fn s3() {
    let name = std::env::var("LEDGERLINE_TEST_BUCKET").unwrap();
    let uri = format!("s3://{name}/contract/{:x}", Env::system().random());
    check_cloud(plain(&uri)).await;

    let id = std::env::var("AWS_ACCESS_KEY_ID").unwrap();
    let keys = [("aws_access_key_id", id.as_str()), ("aws_secret_access_key", "wrong")];
    check_vouchers(&uri, open(&uri, keys).unwrap()).await;
    refuses_everything(open(&uri, keys).unwrap()).await;
    refuses_everything(plain("s3://no-such-bucket/lake")).await;
}

/// Runs on the account of the `AZURE_*` variables, in the container that `LEDGERLINE_TEST_CONTAINER` names.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Azure: run it under scripts/with-azurite"]
async fn azure() {
    let name = std::env::var("LEDGERLINE_TEST_CONTAINER").unwrap();
    let uri = format!("az://{name}/contract/{:x}", Env::system().random());
    check_cloud(plain(&uri)).await;

    check_vouchers(&uri, open(&uri, [("account_key", "d3Jvbmc=")]).unwrap()).await;
    refuses_everything(open(&uri, [("account_key", "d3Jvbmc=")]).unwrap()).await;
    refuses_everything(plain("az://no-such-container/lake")).await;
}

async fn check_cloud(bucket: Arc<dyn Bucket>) {
    keeps_the_contract(bucket.clone()).await;

    let huge: Bytes = (0..(17u32 << 20)).flat_map(u32::to_le_bytes).collect();
    bucket.put("huge", huge.clone()).await.unwrap();
    assert!(bucket.get("huge", None).await.unwrap().unwrap().bytes == huge);
}

/// `forger` has the lake's address and a wrong secret.
async fn check_vouchers(uri: &str, forger: Arc<dyn Bucket>) {
    let sender = open(uri, [("trust_read_vouchers", "true")]).unwrap();
    let (signer, copy) = (plain(uri), plain(&format!("{uri}-copy")));
    assert_eq!(signer.credential().await.unwrap(), sender.credential().await.unwrap());
    for other in [&forger, &copy] {
        assert_ne!(signer.credential().await.unwrap(), other.credential().await.unwrap());
    }
    signer.put("door", "x".into()).await.unwrap();
    let errand = |access, key: &str| Errand {
        access,
        key: key.into(),
        purpose: "a1".into(),
        body: Bytes::new(),
    };
    let (get, put) = (errand(Access::Read, "door"), errand(Access::Write, "permit"));
    let put = Errand { body: "word".into(), ..put };
    let judge = async |errand: &Errand, voucher: Option<String>| {
        sender.redeem(errand, &voucher.unwrap()).await.unwrap()
    };
    for errand in [&get, &put] {
        assert_eq!(judge(errand, forger.sign(errand).await).await, Redemption::Refused);
        assert_eq!(judge(errand, copy.sign(errand).await).await, Redemption::Foreign);
        let voucher = signer.sign(errand).await.unwrap();
        let (address, query) = voucher.split_once('?').unwrap();
        let elsewhere = signer.sign(&Errand { key: "other".into(), ..errand.clone() }).await;
        let moved = format!("{address}?{}", elsewhere.unwrap().split_once('?').unwrap().1);
        assert_eq!(judge(errand, Some(moved)).await, Redemption::Refused);
        for altered in
            [address.to_owned(), format!("{address}?"), format!("{address}?acl=&{query}")]
        {
            assert_eq!(judge(errand, Some(altered)).await, Redemption::Foreign);
        }
    }
    let to_read = signer.sign(&errand(Access::Read, "permit")).await;
    assert_eq!(judge(&put, to_read.clone()).await, Redemption::Refused);
    assert_eq!(judge(&errand(Access::Read, "permit"), to_read).await, Redemption::Missing);
    if uri.starts_with("s3") {
        let another = Errand { purpose: "b2".into(), ..get.clone() };
        assert_eq!(judge(&another, signer.sign(&get).await).await, Redemption::Refused);
        let voucher = signer.sign(&get).await.unwrap();
        for altered in [
            voucher.replace("Signature=", "Signature=0%2CSignedHeaders%3Dhost%2CSignature%3D"),
            format!("{voucher}&x-amz-security-token=a%0Ab"),
            format!("{voucher}&x-amz-copy-source=a"),
            format!("{voucher}&SignedHeaders=host"),
        ] {
            assert_eq!(judge(&get, Some(altered)).await, Redemption::Foreign);
        }
    }
    let door = signer.get("door", None).await.unwrap();
    assert_eq!(judge(&get, signer.sign(&get).await).await, Redemption::Granted(door));
    let by_default = signer.redeem(&get, &signer.sign(&get).await.unwrap()).await.unwrap();
    assert_eq!(
        by_default != Redemption::Foreign,
        uri.starts_with("s3") && signer.has_global_name()
    );
    let unsigned_body = signer.sign(&errand(Access::Write, "permit")).await;
    assert_eq!(judge(&put, unsigned_body).await, Redemption::Granted(None));
    assert_eq!(signer.get("permit", None).await.unwrap().unwrap().bytes, "word");
}

async fn refuses_everything(bucket: Arc<dyn Bucket>) {
    let failures = [
        bucket.get("a", None).await.err(),
        bucket.create("a", "x".into()).await.err(),
        bucket.list("a/", None).await.err(),
        bucket.delete(&["a".to_owned()]).await.err(),
    ];
    assert!(failures.iter().all(|it| matches!(it, Some(Failure::Rejected(_)))), "{failures:?}");
}
