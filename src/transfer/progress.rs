//! The progress bar of a transfer. It is drawn on standard error, and only if that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::terminal::OutputFormat;

/// The bar also moves while no bytes do, such as during a commit.
const REDRAW_INTERVAL: Duration = Duration::from_millis(120);

/// Creates a bar that counts bytes, starts with a length of 0 and disappears when dropped.
pub fn create_progress_bar(format: OutputFormat) -> ProgressBar {
    if format == OutputFormat::Json {
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template("{spinner} [{bar:28}] {bytes}/{total_bytes} {bytes_per_sec} {wide_msg}")
        .expect("the template is valid")
        .progress_chars("=> ");
    let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(REDRAW_INTERVAL);
    }
    bar
}
