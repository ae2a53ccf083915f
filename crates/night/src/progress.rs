//! What the night says on standard error: a bar on a terminal, and otherwise a line now and then.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressStyle};

use crate::timing::Timing;
use crate::workload::{MEAN_STOPS, Workload};

const TICK: Duration = Duration::from_millis(200);
/// The rate is taken over this many, since results come in bursts.
const TICKS_IN_RATE: usize = 50;
const TICKS_PER_LINE: u64 = 25;

/// Cheap to clone.
#[derive(Clone)]
pub struct Progress {
    bar: ProgressBar,
}

impl Progress {
    pub fn on_standard_error() -> Progress {
        Progress { bar: ProgressBar::no_length().with_style(style("{msg}")) }
    }

    /// A line that stays.
    pub fn say(&self, line: &str) {
        // The night goes on even if nobody is listening.
        let _ = self.bar.suspend(|| writeln!(io::stderr(), "{line}"));
    }

    pub(crate) fn stage(&self, doing: &str) {
        self.bar.set_style(style("{spinner} {msg}"));
        self.bar.set_message(doing.to_owned());
        self.bar.enable_steady_tick(TICK);
        if self.bar.is_hidden() {
            self.say(doing);
        }
    }

    pub(crate) async fn keep_showing(
        &self,
        workload: &Workload,
        timing: &Timing,
        time_limit: Option<Duration>,
    ) {
        self.bar.set_style(style("{elapsed_precise} [{wide_bar}] {msg}").progress_chars("=> "));
        let mut recent = VecDeque::with_capacity(TICKS_IN_RATE);
        for tick in 1_u64.. {
            let (ended, hops) = timing.done();
            if recent.len() == TICKS_IN_RATE {
                recent.pop_front();
            }
            recent.push_back((Instant::now(), hops));
            let (since, hops_then) = recent[0];
            let rate = (hops - hops_then) as f64 / since.elapsed().max(TICK).as_secs_f64();
            let agents = expected_agents(workload, timing, time_limit);
            let line = describe(ended, agents, rate);
            if self.bar.is_hidden() && tick % TICKS_PER_LINE == 0 {
                self.say(&line);
            }
            self.bar.set_length(agents);
            self.bar.set_position(ended);
            self.bar.set_message(line);
            tokio::time::sleep(TICK).await;
        }
    }

    pub(crate) fn finish(&self) {
        self.bar.finish_and_clear();
    }
}

/// With a time limit, as many as will have been launched if the pace so far is kept.
fn expected_agents(workload: &Workload, timing: &Timing, time_limit: Option<Duration>) -> u64 {
    let Some(limit) = time_limit else { return workload.agents };
    let (ended, _) = timing.done();
    let elapsed = timing.started().elapsed().max(TICK);
    let to_come = ended as f64 * limit.saturating_sub(elapsed).div_duration_f64(elapsed);
    workload.agents.min(timing.launched() + to_come as u64)
}

fn describe(ended: u64, agents: u64, hops_per_second: f64) -> String {
    let count = format!("{} of {} agents", HumanCount(ended), HumanCount(agents));
    let hops_left = agents.saturating_sub(ended) * MEAN_STOPS;
    match Duration::try_from_secs_f64(hops_left as f64 / hops_per_second) {
        Ok(left) => {
            let rate = HumanCount(hops_per_second as u64);
            format!("{count}, {rate} hops/s, {} left", HumanDuration(left))
        }
        Err(_) => format!("{count}, waiting for results"),
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates are constants")
}
