//! Checks one model, with bounds as large as there is time and memory for.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use waypoint_model::{
    bookmark, check, cut, founding, handoff, keepers, launchers, outcomes, recovery, registry,
    schedule, slots,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Visits every state of a model of one of Waypoint's protocols.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    protocol: Protocol,
    #[arg(long, global = true, default_value_t = 2)]
    threads: usize,
}

#[derive(clap::Subcommand)]
enum Protocol {
    Bookmark(bookmark::BookmarkModel),
    Cut(cut::Cut),
    Founding(founding::FoundingModel),
    Handoff(handoff::Handoff),
    Keepers(keepers::Keepers),
    Outcomes(outcomes::Outcomes),
    Launchers(launchers::Launchers),
    Registry(registry::Registry),
    Schedule(schedule::ScheduleModel),
    Slots(slots::Slots),
    Recovery(recovery::RecoveryModel),
    /// Takes random walks through the model of recovery, on one thread, instead of visiting every state.
    Walk {
        walks: u64,
        /// The seed of the first walk.
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[command(flatten)]
        model: recovery::RecoveryModel,
    },
}

fn main() -> ExitCode {
    let (Arguments { protocol, threads }, began) = (Arguments::parse(), Instant::now());
    let report = match protocol {
        Protocol::Bookmark(model) => check(model, threads),
        Protocol::Cut(model) => check(model, threads),
        Protocol::Founding(model) => check(model, threads),
        Protocol::Handoff(model) => check(model, threads),
        Protocol::Keepers(model) => check(model, threads),
        Protocol::Outcomes(model) => check(model, threads),
        Protocol::Launchers(model) => check(model, threads),
        Protocol::Registry(model) => check(model, threads),
        Protocol::Schedule(model) => check(model, threads),
        Protocol::Slots(model) => check(model, threads),
        Protocol::Recovery(model) => check(model, threads),
        Protocol::Walk { walks, from, model } => model.walk(from..from.saturating_add(walks)),
    };
    println!("{} states in {:.1} s", report.states, began.elapsed().as_secs_f64());
    let Some(violation) = report.violation else { return ExitCode::SUCCESS };
    println!("`{}` fails after:\n  {}", violation.property, violation.actions.join("\n  "));
    ExitCode::FAILURE
}
