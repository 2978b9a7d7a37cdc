use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Bucket, Env, Memory, Policy};
use ledgerline_format::{Error, TableId};
use tokio::time::sleep;

use super::*;

const HOLDER: [u8; 32] = [1; 32];
const LOG: LogId = LogId::Table(TableId(7));
const SECOND: Duration = Duration::from_secs(1);

/// A writer's bucket and a relay's, over the same objects.
fn two_sides() -> [(Arc<Faulty>, Objects); 2] {
    let env = Env::simulated(0, Instant::now());
    let memory = Arc::new(Memory::new(env.clone()));
    [(); 2].map(|()| {
        let bucket = Faulty::new(memory.clone(), env.clone(), Faults::default());
        (bucket.clone(), Objects::new(bucket, env.clone(), Policy::default()))
    })
}

#[tokio::test(start_paused = true)]
async fn a_permit_is_for_one_key_and_one_log() {
    let [(_, writer), (_, relay)] = two_sides();
    OwnPermits::new(writer, HOLDER).renew(&[LOG], None).await.unwrap();
    let permits = Permits::new(relay);
    assert!(permits.allow(HOLDER, vec![LOG]).await.unwrap());
    assert!(!permits.allow([2; 32], vec![LOG]).await.unwrap());
    assert!(!permits.allow(HOLDER, vec![LOG, TableId(8).into()]).await.unwrap());
    assert!(!permits.allow(HOLDER, vec![LogId::Lake]).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_steady_writer_is_never_refused_until_a_minute_after_it_is_revoked() {
    let [(bucket, writer), (_, relay)] = two_sides();
    let (own, permits) = (OwnPermits::new(writer, HOLDER), Permits::new(relay.clone()));
    for _ in 0..600 {
        own.renew(&[LOG], None).await.unwrap();
        assert!(permits.allow(HOLDER, vec![LOG]).await.unwrap());
        permits.tidy().await.unwrap();
        sleep(SECOND).await;
    }
    assert!(bucket.take_counts().puts <= 20);

    bucket.script(|_, _| Some(Fault::Rejected));
    sleep(LIFETIME).await;
    assert!(matches!(own.renew(&[LOG], None).await, Err(Error::Denied(_))));
    assert!(!permits.allow(HOLDER, vec![LOG]).await.unwrap());
    assert!(!Permits::new(relay).allow(HOLDER, vec![LOG]).await.unwrap(), "by a new relay");
}

#[tokio::test(start_paused = true)]
async fn a_wrong_date_costs_a_second_try_and_lengthens_no_permit() {
    for seconds in [-600, 600] {
        let [(_, writer), (bucket, relay)] = two_sides();
        bucket.script(move |verb, _| (verb == Verb::Get).then_some(Fault::Misdated(seconds)));
        let (own, permits) = (OwnPermits::new(writer, HOLDER), Permits::new(relay));
        own.renew(&[LOG], None).await.unwrap();
        assert!(!permits.allow(HOLDER, vec![LOG]).await.unwrap());
        own.renew(&[LOG], Some(Instant::now())).await.unwrap();
        assert!(permits.allow(HOLDER, vec![LOG]).await.unwrap());
        for _ in 0..20 {
            sleep(LIFETIME).await;
            assert!(!permits.allow(HOLDER, vec![LOG]).await.unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_permits_leave_the_bucket_and_the_relay() {
    let [(bucket, writer), (_, relay)] = two_sides();
    OwnPermits::new(writer, HOLDER).renew(&[LOG], None).await.unwrap();
    let permits = Permits::new(relay);
    assert!(permits.allow(HOLDER, vec![LOG]).await.unwrap());
    sleep(LIFETIME * 4).await;
    permits.tidy().await.unwrap();
    assert!(permits.seen.lock().is_empty());
    assert!(bucket.list("tables/", None).await.unwrap().is_empty());
}
