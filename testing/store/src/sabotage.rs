//! Switches that remove a safeguard, so that a fault check can be shown to fail without it.

#[cfg(all(feature = "sabotage", not(debug_assertions)))]
compile_error!("the `sabotage` feature is for debug builds only");

/// Acknowledge writes without syncing them.
pub const NO_SYNC: &str = "no-sync";
/// Trust whatever disk the node starts with.
pub const NO_CATCH_UP: &str = "no-catch-up";

pub fn is_on(switch: &str) -> bool {
    cfg!(feature = "sabotage") && std::env::var("LEDGERLINE_SABOTAGE").is_ok_and(|on| on == switch)
}
