//! A progress bar on stderr.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const TICK: Duration = Duration::from_millis(200);

/// Shows only on a terminal, and disappears when dropped.
#[derive(Debug)]
pub struct Progress(ProgressBar);

impl Progress {
    /// Says what is being done, such as `compacting`. It spins until it is told how far that is.
    pub fn new(doing: &'static str) -> Self {
        let bar = ProgressBar::no_length().with_style(style("{spinner} {msg} {elapsed}"));
        if !bar.is_hidden() {
            bar.enable_steady_tick(TICK);
        }
        Self(bar.with_message(doing).with_finish(ProgressFinish::AndClear))
    }

    /// A function that takes how much is done, and of how much.
    pub fn callback(self) -> impl Fn(u64, u64) + Send + Sync + 'static {
        move |done, total| {
            if self.0.length().is_none() {
                self.0.set_style(style("{msg} {wide_bar} {human_pos}/{human_len} {elapsed}"));
            }
            self.0.set_length(total);
            self.0.set_position(done);
        }
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar())
}
