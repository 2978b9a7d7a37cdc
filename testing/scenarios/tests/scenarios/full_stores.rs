//! Writers with no relay, who ask twice as much of the store as it can do.

use ledgerline_bucket::testing::Profile;
use ledgerline_kit::World;

use crate::load::{Load, Mix, SECOND};

async fn surge(seed: u64, mix: Mix) -> Result<(), String> {
    let load = Load::start(World::new(Profile::S3, seed), &[], mix).await;
    load.world.limit(1500.0);
    let best = load.best_rate(50).await;
    load.outlasts_a_surge(best, SECOND * 3).await
}

#[test]
fn an_inbox_offered_twice_its_rate_keeps_that_rate_and_is_soon_normal() {
    let mix = Mix { writers: 200, tables: 1, width: 1, bytes: 0 };
    crate::meets_its_limit_on(1..4, async |seed| surge(seed, mix).await);
}

#[test]
fn so_do_the_inboxes_of_several_tables() {
    let mix = Mix { writers: 100, tables: 6, width: 1, bytes: 0 };
    crate::meets_its_limit_on(1..13, async |seed| surge(seed, mix).await);
}

#[test]
fn so_do_transactions_with_no_relay() {
    let mix = Mix { writers: 100, tables: 4, width: 2, bytes: 0 };
    crate::meets_its_limit_on(1..4, async |seed| surge(seed, mix).await);
}

#[test]
#[should_panic = "a known issue"]
fn an_inbox_keeps_its_rate_even_in_the_first_seconds_of_a_surge() {
    ledgerline_kit::simulate(async {
        let mix = Mix { writers: 200, tables: 1, width: 1, bytes: 0 };
        let load = Load::start(World::new(Profile::S3, 1), &[], mix).await;
        load.world.limit(1500.0);
        let best = load.best_rate(50).await;
        load.offer(best * 2.0, SECOND * 5).await;
        assert!(load.rate(SECOND * 5) >= best * 0.8, "a known issue");
    });
}
