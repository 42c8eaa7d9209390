//! Progress bars, which are drawn only on a terminal.

use glockworks_format::Progress;
use indicatif::{ProgressBar, ProgressStyle};

pub fn bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} [{wide_bar}] {human_pos}/{human_len} {eta}")
        .expect("the template is well formed")
        .progress_chars("=> ");
    ProgressBar::new(length).with_style(style).with_message(message)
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
