//! Progress bars, which are drawn only on a terminal.

use glockworks_format::Progress;
use indicatif::{ProgressBar, ProgressStyle};

pub fn bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} [{wide_bar}] {human_pos}/{human_len} {eta}")
        .expect("the template is well formed")
        .progress_chars("=> ");
    ProgressBar::new(length).with_style(style).with_message(message)
}

/// Counts bytes, of a `total` if that is known.
pub fn bytes(message: &'static str, total: Option<u64>) -> ProgressBar {
    let template = match total {
        Some(_) => "{msg} [{wide_bar}] {binary_bytes}/{binary_total_bytes} {eta}",
        None => "{msg} {binary_bytes}, at {binary_bytes_per_sec}",
    };
    let bar = bar(message, total.unwrap_or(0));
    bar.set_style(bar.style().template(template).expect("the template is well formed"));
    bar
}

/// One bar for each stage of a check in turn. It is cleared when dropped.
pub struct Stages(ProgressBar);

impl Stages {
    pub fn new() -> Self {
        Self(bar("", 0))
    }

    pub fn show(&self, Progress { stage, done, total }: Progress) {
        if done == 0 {
            self.0.set_message(stage);
            self.0.set_length(total);
            self.0.reset();
        }
        self.0.set_position(done);
    }
}

impl Drop for Stages {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}
