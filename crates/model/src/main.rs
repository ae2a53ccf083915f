//! Checks one model, with bounds as large as there is time and memory for.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use waypoint_model::{check, handoff, recovery};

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
    Handoff(handoff::Handoff),
    #[command(alias = "rejoin")]
    Recovery(recovery::RecoveryModel),
}

fn main() -> ExitCode {
    let (Arguments { protocol, threads }, began) = (Arguments::parse(), Instant::now());
    let report = match protocol {
        Protocol::Handoff(model) => check(model, threads),
        Protocol::Recovery(model) => check(model, threads),
    };
    println!("{} states in {:.1} s", report.states, began.elapsed().as_secs_f64());
    let Some(violation) = report.violation else { return ExitCode::SUCCESS };
    println!("`{}` fails after:\n  {}", violation.property, violation.actions.join("\n  "));
    ExitCode::FAILURE
}
