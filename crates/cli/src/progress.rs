//! Progress bars. They are drawn on standard error, and only if that is a terminal.

use futures_util::{Stream, StreamExt};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use waypoint_client::Copied;

use crate::output::note;

/// It appears with the first progress, and is erased when it is dropped.
pub struct Bar(ProgressBar);

impl Bar {
    pub fn new(work: &str) -> Bar {
        let style = ProgressStyle::with_template(&format!("{work} {{wide_bar}} {{msg}}"));
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        Bar(bar.with_finish(ProgressFinish::AndClear))
    }

    pub fn show_places(&self, Copied { places, places_total, bytes }: Copied) {
        let rate = HumanBytes((bytes as f64 / self.0.elapsed().as_secs_f64()) as u64);
        self.0.set_length(places_total as u64);
        self.0.set_position(places as u64);
        let bytes = HumanBytes(bytes);
        self.0.set_message(format!("{places}/{places_total} places, {bytes}, {rate}/s"));
        if places == places_total {
            self.0.finish_and_clear();
        }
    }

    pub fn add_bytes(&self, bytes: u64, total: u64) {
        self.0.set_length(total);
        self.0.inc(bytes);
        self.0.set_message(format!("{} of {}", HumanBytes(self.0.position()), HumanBytes(total)));
    }

    /// Writes lines above the bar.
    pub fn notes(&self) -> impl Fn(&str) + Send + Sync + use<> {
        let bar = self.0.clone();
        move |line| if bar.length().is_some() { bar.suspend(|| note(line)) } else { note(line) }
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}

/// Shows how many of the rows have passed, once there have been many.
pub fn count_rows<S: Stream>(
    work: &str,
    rows: S,
    is_shown: bool,
) -> impl Stream<Item = S::Item> + use<S> {
    const ROWS_PER_TICK: u64 = 1 << 14;
    let style = ProgressStyle::with_template(&format!(
        "{work} {{spinner}} {{human_pos}} rows in {{elapsed}}"
    ));
    let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let (bar, mut count) = (bar.with_finish(ProgressFinish::AndClear), 0_u64);
    rows.inspect(move |_| {
        count += 1;
        if is_shown && count.is_multiple_of(ROWS_PER_TICK) {
            bar.set_position(count);
        }
    })
}
