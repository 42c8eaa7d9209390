//! Progress bars, which are drawn only on a terminal.

use indicatif::{ProgressBar, ProgressStyle};

pub fn bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} [{wide_bar}] {human_pos}/{human_len} {eta}")
        .expect("the template is well formed")
        .progress_chars("=> ");
    ProgressBar::new(length).with_style(style).with_message(message)
}
